# A refusal sent the operator to an abandoned survivor

**Found by** reading why seed 93100112 of the losses stalled.

**How it showed.** A survivor was forced twice, given up for another, and started again. After a loss of power the shard waited, and an order on the present survivor was declined, since the earlier
one "has more of its log, so give the order there". That order was obeyed, unless another shard remembered better, and all that the present survivor had acknowledged was set aside. No clock was wrong.

**Cause.** Where the count of forced quorums and the date disagree, neither side wins an election. But orders went by the count alone unless the other side had a leader.

**Fix.** Neither is forced while the other runs and holds anything. The refusal asks the operator to stop the nodes that the latest order took for gone.

**Test.** `ReturningNodesTest.neitherSuchASurvivorNorThePresentOneIsForcedWhileTheOtherRuns`.
