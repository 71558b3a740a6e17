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

**Which fix costs it.** Both releases then took the default load for 90 s on four cores, with one pause and a sampling profiler. Neither kept up on that busy machine: the longest waits were 22 s for 0.4.0 and 36 s here. For the same payments and checks, the nodes took 444 s of CPU and 527 s.

| Of the 83 s more | Seconds |
|---|---|
| [Followers confirming answers](leader-answers-from-a-wrong-row.md): reading again, mostly from disk and on a copy of the shard, and the polls and their messages | About 45 |
| Applying and rehearsing entries, and the leader's own reads from disk | 16 |
| The compilers | 8 |
| Stripe's events | 5 |
| The witness's look at its file | 4 |

The test's nodes take a checkpoint after each megabyte, so most of their reads come from disk, which is the dearest case for a follower. Little of this is waste. Method handles in place of reflection for the messages' new fields were built, saved 0.4 s,
and were dropped. Sharing copies of a shard among frames, or reading its leaps only on demand, could each save about 1% by the profile, and were not built. Only confirming fewer reads would give the cost back, and that is the fix itself.

In a whole run on those cores, this release failed at its third fault: a growth had not ended after the two minutes that the test allows, and took about 160 s where 0.4.0 took 77. Each move of slots now has more steps in turn, and each of them waits in the backlog. No answer was wrong.
0.4.0 got further, but had not finished when its run was cut off after 13 minutes.
The suite's short run has the same shape in both releases when it is starved. With the machine's load at 100, both passed on two cores, with restarts of about 40 s, and both failed on one.

**The checkers against those of 0.4.0.** They differ only where version 5 has another rule: `refund_exists` for a refund with no id or one that Stripe has failed, 404 for a fact that names a key which was used twice, and a payment that awaits another charge being overdue.
The last two are required as well as allowed. One gap was found and closed: a dated success for a key's second payment went unchecked until some other fact had named such a key.
