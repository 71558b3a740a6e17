# A declined order can keep its claim

**Found by** the tester of forced quorums, a model.

**How it showed.** Two of three nodes died, the third got an order, and the two came up about 6 s after its claim. The command was declined, and the shard had no leader for the 60 s that it was watched. A second order worked, and nothing was lost. One of six delays showed it, and one other run by chance.

**Cause.** By reading, `OrderGuard.close` keeps the claim whenever its own last ruling was to obey, even if a peer then declines and no other shard has an order. The command does not say that a new order is needed.

**Fix.** The replica now tells the examination when it takes the ruling. The claim stays only then, or if the node died or another shard may count on it, as [the design](../one-history.md) says.

**Test.** `DeclinedOrderTest.anOrderThatIsDeclinedAtTheLastMomentLeavesNoClaim` tries returns in the last 200 ms before the order would be obeyed. Those that showed the bug lay within about 35 ms.
