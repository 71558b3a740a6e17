# The fault test blamed a dead node for an earlier fault's backlog

**Open.** **Found by** the fixer of hangs, a model, in a run of `payledger chaos` on nine cores of a busy machine.

**How it showed.** Only 84% of the payments that fell due during `long-outage` were answered within 3 s, where nine in ten must be. No answer was wrong.

**Cause.** `kill-all` had ended 8 s before, and the next fault began as soon as the nodes were healthy. Nine seconds of requests still waited in the clients' own queue, and new ones went behind them.
With one node dead, the other two answered 4,300 to 8,400 requests a second, against the 3,800 that were offered, with a median of 60 to 200 ms from each sending. So the check measured the earlier outage.

The test of 0.4.0 fails in the same way on 0.4.0 itself. On four cores, with `--faults kill-all,long-outage`, none of the 18,124 payments of the first outage was in time, and the second outage passed.

**What was tried.** The test first waited for its backlog before each timed fault, so those faults never met one. It then timed such a turn only when it repeated it at the end, and that passed a whole run on four cores at 400 payments a second.
Reviewers found both looser than 0.4.0, which also bounds the recovery from a backlog. So the faults and their timing are those of 0.4.0 again, and a run can fail in this way on a machine that is nearly full.

**Test.** `payledger chaos --faults kill-all,long-outage` on four cores. The suite has none, since it is a matter of speed.

**The test of 0.4.0 on this release.** Two more things stand in its way. Its model does not know that [a refund with no id may be refused](refund-swallowed-by-separate-refund.md), and called 605 of 8,733 refusals untrue in one run.
And [the fixes cost CPU](../cost-of-0.5.0.md). With the clients and all nodes on four cores of a shared machine, and the default load, 0.4.0 passed its one run with a longest wait of 47 s. This release never cleared its backlog in either of two runs.
A profile had about 13% more samples, spread over reads that are made twice and more work for each entry, and the compilers took half as much again.
