# An `up_to` payout that was sent again after a loss moved another amount

**How it showed.** A payout was acknowledged with 200, and the bank sent that. A forced quorum lost it. Sent again with the same key and body, it succeeded with 100, which was all that the account then had.

**Cause.** The ledger chose the amount, and lost its choice. The same bytes are also a first request, so only the caller can tell the two apart. It could not say so: a plain transfer of 200 under the old key
got 422 if the payout had survived, and if it had not, made the original body get 422 from then on.

**Fix.** The caller adds `exactly`, the amount of the first answer. The fingerprint leaves that field out, and the transaction is stored as the first was, so both bodies replay, also once a claim is rebuilt from it.
A lost payout moves that amount or gets 402. If the key has moved another amount, because the old body was sent first, the answer is 422 `idempotency_key_reused`.

**Rejected.** Looking the key up first and sending a plain transfer on 404 needs no new field, but it is two paths, and it races the payout job's own retry. Refusing every `up_to` for a while after a loss
would refuse new payouts, and nothing says when the resending is over.

**The rest of the kind.** No other request leaves its amount to the ledger. A refund and a capture must name theirs, and a void and a reversal take that of their subject, which is now fixed. The fee's share of a refund, and
the part of an `allow_owed` debit that is borrowed, depend on what came before, but the payment's totals and the account's net depend only on the set of facts. A lost hold's `expires_in` counts from the resending, which is what lets its lost capture be sent again.

**Tests.** `LostMajorityTest`, `UpToTest` and `LostClaimsTest.everyKindOfCardOrderIsReplayedAfterItsClaimIsLost`.

**A second fix.** An independent tester, a model, sent the body unchanged, and it moved 700 where the bank had sent 200. From cluster version 7 that gets 503 until an operator
[ends the resending](../resending.md). `LostMajorityTest.anUpToPayoutThatIsSentAgainUnchangedMovesNoOtherAmount` was expected to fail until then. See also `ResendingTest`.
