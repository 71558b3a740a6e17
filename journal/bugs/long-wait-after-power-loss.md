# Requests can wait for over a minute after all nodes have lost power

**Open in part.** **Found by** the developer who [ran the fault test on separate machines](../power-loss.md), a model.

**What was tried now.** It could not be run on separate machines. On one machine, three nodes with nine cores among them had a longest wait of 8 s after a loss of power on all, and 20 s after a kill of all. On four cores of an overloaded machine it was 100 s.
A lone node on one core was killed under 59,000 to 111,000 payments a second, and was healthy again after 24 s, with 1 shard and with 16. It used 23 s of CPU in that time, 18 of them replaying with cold code.

**Cause.** Nothing is stuck. The wait is the start and the replay, and then the backlog divided by what a cold node can take beyond its load. The limit on replay is for each replica, so it could add up with many shards, though with 16 it did not.

It was then shown by the fault test, with its clients and all three nodes on four cores of a busy machine. The longest wait after a loss of power on all was 83 s, against 34 s for 0.4.0 while the machine was less busy. The cores had no idle time, and a profile showed no work that stood out.

**Why it stays.** More checkpoints would shorten the replay, at a cost to every payment that could not be measured on this machine.

**What is fixed.** One part was no matter of speed: a shard waited for its leader's replay, though both followers had finished. A follower's acknowledgement now says how far it has applied. A leader that has not reached its own first entry
after a second hands over to a follower that has. It needs that evidence, so the lead does not go round while all are replaying, and never goes to a node of 0.4.0, which does not say. That helps when the leader is the slowest of the three, since an answer needs a follower too.

**Cost.** A few bytes in each acknowledgement, which 0.4.0 passes over.

**Tests.** `ReplayingLeaderTest.theTwoThatHaveReplayedServeMeanwhile` and `whileNoneHasReplayedTheLeadStaysWhereItIs`.
