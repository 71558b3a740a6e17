# Of two clocks that had drifted apart, the earlier always won

**Found by** a review of the fault model, by a model.

**How it showed.** Beside a dead node, one clock was slewed back by 8 s. Ledger time followed it, a hold was freed as
late, and `status` blamed the right clock.

**Cause.** A monotonic clock drifts with its date, so each node's memory is for its own clock. With no third, the
earlier was a guess.

**Fix.** Each node tells its neighbours for how long a time daemon has had its clock within half a second. If only one
of two is vouched for, it gives the date, and after 70 s also the pace. That holds only for a drift of up to a minute,
and the nodes' memories come first, since a daemon's source may be wrong. **It is still a guess if neither or both are
vouched for.** A refusal there was considered, and would stop a shard whenever two clocks drift a second apart beside a
dead node.

**Test.** `OneWrongClockTest.besideADeadNodeTheClockThatATimeDaemonVouchesFor…`. The two tests with no daemon are known
issues. One of them replaces an assertion that demanded the late release.

**Cost.** One `adjtimex` a second. A daemon with a wrong source, beside a node with none and a dead one, can now move
time ahead by up to a minute.
