# A sole source answered from rows that it had not checked

**Found by** the developers, who had listed it as a limit. A review by a model pointed out that it allows an overdraft.

**How it showed.** With one row altered in the simulation, a forced survivor or a leader with only copies paid a key again, let an account overdraw by a wrong credit limit or wrong rights, debited a blocked account,
or showed a debt that was never made. On a large shard it answered from any wrong row until its check got there.

**Cause.** Answers waited for the check for only 1 s, or 20 s after a forced quorum, and the check covered only sums and transactions' states. A new leader also logged requests before it knew that it stood alone.

**Fix.** [It answers 503 until the check has ended](../a-sole-source.md), and the check covers keys, definitions, statuses, debts and the rights that need no other shard.

The new tests showed one more fault: a survivor with any wrong account never ended its mending, whose walk over the accounts was refused. That walk now passes, and only its steps on the wrong account are refused.

**Tests.** `ProofTest.noAnswerIsGivenUntilTheCheckHasEndedHoweverLongItTakes`, and in `DivergenceTest` those on a sole source and on a lost claim.

**Cost.** A sole source is down for the whole check. A new leader's first write waits for one empty entry. Nothing else is on the payments' path.
