# A copy that leads can list balances without a missing account

**This is open, and its cause is not known.** `SoleSourceTest.replicasThatAreAllCopiesOfOneListNoBalancesWithoutOneThatIsMissing` deletes an account's row on the leader, copies that
replica to both followers, and demands that a list of balances is refused. It passes with its own seed. With the seeds 1 to 60 in `DivergenceScript`, 5, 22, 36 and 44 gave the list without the account.
In the runs that were looked at, a copy had taken the lead, and all three replicas reported a problem afterwards. Three more seeds failed in the test's set-up.

The guess is that `ShardHost` skips its trial of a read while no wrong row is known, and that `Proof.vouch` then accepts the answer without looking at rows found since. Whether 0.7.0 does the same was not tried.
