# A charge stayed `unmatched` after its late payment had taken it

**Found by** a developer, a model, by reading.

**How it showed.** A charge named a key that got no payment for two days, so it was listed. The payment was then made, and the charge's next event applied all of it. The exception stayed open.

**Cause.** Nothing withdrew it. Nor could anything, since such a matter is listed by its key's slot, and a withdrawal went by the hash of its subject.

**Fix.** From cluster version 5 a withdrawal can name a key's slot. A file notes what it has sent under a key with no payment. If the payment comes long after the charge, or the charge is given its id, each event withdraws those.
A notification in the ledger's own format names no charge, so its repeat proves nothing about the one that was listed, and that stays for the operator.

**Test.** `StripeNamesTest.whatWaitedTooLongForItsPaymentIsWithdrawnOnceItIsApplied`.

**Cost.** A new field in a command. Each later event of such a charge takes a few more writes, and needs the key's shard.
