# A copy that led listed balances without a missing account

**Found by** `SoleSourceTest.replicasThatAreAllCopiesOfOneListNoBalancesWithoutOneThatIsMissing`, once another change had shifted its schedule. It deletes an account's row on the leader,
copies that replica to both followers, and demands that a list of balances is refused. About one seed in fifteen gave the list without the account.

**Cause.** A frame was rehearsed against the wrong rows that were known when it came. A copy that had just taken the lead knew of none, since what its check in the background has found
counts only once it stands alone. While the read waited for the followers, the copy came to stand alone, took up those findings and ended its check. `Proof.vouch` then saw a check that had ended, and let the answer go.
A trace of three failing seeds showed no findings when the read came, and three at its answer.

**Fix.** `Rehearsals` refuses any answer if a row has been found wrong since its frame came, and the gateway sends the frame again. That holds for reads and writes, with or without followers,
and whether the frame was rehearsed against fewer findings or not at all.

**Tests.** `SoleSourceTest.aReadIsRefusedIfAWrongRowIsFoundWhileItWaitsForTheCopies` failed with each of six seeds before. With the seeds 1 to 240, the first test now passes 227 times and gives no list.
The other 13 stop in its set-up, where the second follower does not become a copy of the first leader.
