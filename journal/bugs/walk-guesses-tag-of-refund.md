# The walk over a forced shard's results guessed the tags of refunds, voids and reversals

**Found by** the tester of the fix for rival survivors, a model. That fix caused it, and no release had it.

**How it showed.** After a second forced quorum, on a leader with refunds among its last entries, all 35 were made twice, and [`verify` exited 0](verify-trusts-guessed-claim.md). After one ordinary forced quorum at version 4, a shard with a tagged refund, void or reversal
answered 503 until `finalize`. So did one with a tagged key of 0.3.0.

**Cause.** Those transactions bear no key prefix in any release, and `ImpliedClaims` took that to mean that they were from before 0.4.0. The search for lost claims then gave them guessed claims in their accounts' slots, which made the walk take a plain key for a tagged one
and skip it. A tag that was none of the accounts was taken for no tag, so the walk missed a claim that had never been made.

**Fix.** The walk no longer guesses.

- It takes the slot from the transaction's prefix where there is one. Otherwise it first asks where a plain key's claim would be.
- If none is there, it looks for the key among the shard's own claims. A result omits its tag only if the slot was that shard's, and a shard keeps the claims of slots that have left. Only a key that is in neither place has lost its claim.
- The search makes no guesses in its accounts' slots for a forced shard's own results. It dates a refund, void or reversal by the prefix of what that names.

**What failed.** Three scripted stories had not shown the wait, since their keys were so recent that the search gave them a claim in the plain slot. The test now lets every shard's clock pass the key first.

**Tests.** `GuessedTagTest`, and `ForcedQuorumTest.refundsAndTaggedKeysPayOnce` and `refundsAndTaggedKeysPayOnceAfterARival`. On real processes, with data of 0.3.0 and of 0.4.0, both shards mend at version 4 and replay 192 tagged keys.

**Cost.** The walk reads the shard's claims once more for each 100,000 results that have no claim in the plain slot.

**Two guesses still misled the walk.** Both were found by reading, the second by the fixer of the first, a model. Scripted tests show them, and neither was shown on real processes.

- A mending of the payee's home guessed that a plain key from before 0.4.0 was tagged with the payee, and that slot moved to the executing shard. The key lost its true claim while a rival served, the walk took the guess
  for its tag, and the key paid twice (`GuessedTagTest.alsoIfAMoveBroughtAGuess`). If every tag that the shard has for a key may be such a guess, the walk now ties the key in the plain slot too.
  A true tag that looks the same costs two log entries, and at version 4 a wait for `finalize`.
- A mending gave a tagged refund a claim in the plain slot, which is the only guess that 0.4.0 makes. The walk looked no further, and so missed the true claim, which a rival had renewed and a move had brought back
  (`alsoIfAMendingTookItForAPlainKey`). The walk now ends with a look in the plain slot for each tagged claim in a slot that came by a move. That costs one more reading of the claims, and a look-up for each of those.

**What stays.** One bug is open. It was found by reading, and no fix was tried.

- A result of 0.2.0 whose tag was on another shard has its tag nowhere on its own, so at version 4 its shard waits for `finalize` (`norDoesOneOfTheFirstReleases`). It then replays the key (`finalizingEndsThatWait`).
