# The fault test blamed a dead node for an earlier fault's backlog

**Found by** the fixer of hangs, a model, in a run of `payledger chaos` on nine cores of a busy machine.

**How it showed.** Only 84% of the payments that fell due during `long-outage` were answered within 3 s, where nine in ten must be. No answer was wrong.

**Cause.** `kill-all` had ended 8 s before, and the next fault began as soon as the nodes were healthy. Nine seconds of requests still waited in the clients' own queue, and new ones went behind them.
With one node dead, the other two answered 4,300 to 8,400 requests a second, against the 3,800 that were offered, with a median of 60 to 200 ms from each sending. So the check measured the earlier outage.

The test of 0.4.0 fails in the same way on 0.4.0 itself. On four cores, with `--faults kill-all,long-outage`, none of the 18,124 payments of the first outage was in time, and the second outage passed.

**Fix.** The faults come as they did in 0.4.0, and a turn that begins with no backlog in the clients is timed as it was. One that begins with a backlog is still checked for every other promise. It is repeated at the end,
once that backlog has cleared under load, and timed then. The run fails if clearing takes over 90 s. The limits and the workload are the same.

The first fix waited before each such turn, so those faults never met a backlog. Bounding the wait by the outage's length was considered and dropped: on four cores, 0.4.0 needed 44 s to catch up after an outage of 11 s.

**Test.** The fault test itself, with `--faults kill-all,long-outage`.

**Cost.** A run is longer by the turns that it repeats.

**The test of 0.4.0 on this release.** It does not pass, for two other reasons. Its model does not know that [a refund with no id may be refused](refund-swallowed-by-separate-refund.md), and called 605 of 8,733 refusals untrue in one run.
And [the fixes cost CPU](../cost-of-0.5.0.md). With the clients and all nodes on four cores of a shared machine, and the default load, 0.4.0 passed its one run with a longest wait of 47 s. This release never cleared its backlog in either of two runs.
A profile had about 13% more samples, spread over reads that are made twice and more work for each entry, and the compilers took half as much again.
