# An unchanged retry of a refund that named a lost id got `idempotency_key_reused`

**Found by** the tester of backups, a model.

**How it showed.** After a restore, refunds that named their payment's lost id succeeded. A forced quorum then lost their claims, and each retry got 422.

**Cause.** The claim was rebuilt from the transaction, which names the payment's new id, so its fingerprint was that of another body.

**Fix.** A gateway that meets a reused key for an order with a subject looks for that subject's replacement, and tries the order that names it. That works on old
results and at version 4, which storing the fingerprint would not.

That was not enough if a further loss took the replacement too, since nothing then told the id that the rebuilt claim was bound to. So from version 5 the result of an amended order also keeps
the fingerprint of the order as it was sent (`Aid.Amended`).

**Tests.** `MendingTest.aRefundThatNamedALostIdIsReplayed` and `theKeyOfARefundThatNamedALostIdStillTakesItIfTheReplacementIsLost`.

**Cost.** Such a 422 takes one more read. A key that was first used with the new id replays for the old one too. The result of an amended order takes about 25 bytes more. With a result of version 4, a retry that comes after the payment's own key has expired
cannot find the replacement, and still gets 422.
