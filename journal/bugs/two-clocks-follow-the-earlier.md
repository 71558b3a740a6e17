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

## With no daemon

**A quick slew is now seen.** The symmetry was not complete. Linux has a second monotonic clock, `CLOCK_MONOTONIC_RAW`, which is never slewed. Each node compares the two ten times a second, and leaves
any gain of over 0.2% out of its memory of the agreed time, and out of its stopwatch (`Slew`). A slew is then treated like a step: both memories are for the clock that kept still. No message changes.
`OneWrongClockTest.besideADeadNodeAClockThatSeesItsSlewGivesWay` and `andFreesAHoldOnTime` show it. They run on simulated clocks. No test slews a real kernel's.

Going by the raw clock alone was weighed. A daemon also corrects the crystal's rate, by up to 0.05%, and without that a week's hold would be off by a minute. For the same reason a gentle slew counts as
right: on one machine alone, a daemon that holds back a fast crystal looks exactly like one that drags a good clock behind.

**A gentle slew, such as ntpd's, could be settled, but is not.** We first held that it could not, and a second reader (a model) refuted that. A slew leaves the raw clock alone. If pongs carried that clock, the ratio of the
two nodes' raw clocks would be what it was before the death, while one node's ratio of monotonic to raw time has changed. That names the node that moved, however gently. A daemon that holds back a fast crystal does not
mislead this, since it keeps the two dates together, and the question arises only when they part. The harm is seconds, so this was not built.

**A crystal that goes bad cannot be settled.** It changes the rate of every clock on its machine. Take two runs in which the third node is dead, and no daemon vouches for anything.

| | Node 0 | Node 1 |
|---|---|---|
| First run | Keeps true time | Every clock on it runs slow, by a factor r |
| Second run | Every clock on it runs fast, by 1/r | Keeps true time |

Let everything in the second run, messages and requests included, happen r times as soon after the death. Every reading of every clock is then the same in both runs, and so is every message. So the nodes give the same date
in both. But the true date is node 0's in the first, and node 1's in the second. Any rule is thus wrong in one of them, by at least half of the gap. To refute this, name something that a node can read and that differs between the runs.

| Candidate | Why it does not help |
|---|---|
| The rates that were measured while three nodes ran | They help only if the crystal was already bad. The runs above part at the death |
| The hardware clock | It has a crystal of its own, and Linux shows its whole seconds to anyone. But a virtual machine's is emulated from the same source, and some machines have none. Where it is real, it could help. This was not built |
| The dates of clients, or the archive's `Date` header | A cluster need have neither, so no such rule is right in every cluster. Where there is one, it could help: a date that only picks one of two node clocks, which are within a minute, cannot move ledger time beyond them. This was not built |
| Other nodes of the cluster | A cluster of three has none |
| The middle of the two | It halves the error, but frees holds early in the second run. The earlier clock frees them late or on time |
| 503 | It is never wrong, but two ordinary crystals drift a second apart within a day, so one dead node would stop the shard |
| 503 only until the gap is under a second again, or only for writes | The same outage. It also fails `besideADeadNodeAClockThatIsSlewedAheadDuringAnOutageFreesNoHoldEarly`, which demands an answer in the second run. Neither known issue would pass, since both demand an answer too |
| The later clock | It would pass both known issues, and free a hold early in the second run. Keeping the funds is the safer error |

So the two known issues stay, for a bad crystal. A gentle slew has the same effect for now. They ask for the first run's answer, and `besideADeadNodeAClockThatDriftsAheadTakesNoTimeAlong` and `besideADeadNodeAClockThatIsSlewedAheadDuringAnOutageFreesNoHoldEarly` for the second's.
