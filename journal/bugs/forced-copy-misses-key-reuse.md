# A forced copy took a reused key for one in its first use

**Fixed at cluster version 6.** **Found by** a reviewer, a model, by reading, and then shown in a test.

**How it showed.** A key expired and paid again, and its shard was forced on a copy that was a minute behind. A late refund that named the key was then taken from the second payment.

**Cause.** The mending noted a use only for a key with no claim. With the [shared horizon](../shared-horizon.md) a key expires by a log entry, and the copy had lost that entry, so it still had the first claim.
It could also have kept a [finding](../reused-keys.md) that no use had ended.

**Fix.** A claim that is over a key's life from the known one counts as another use, and outdates the shard's findings.

**Tests.** `SharedHorizonTest.aCopyThatMissedAKeysExpiryGivesNoRefundToItsNextPayment` and `aCopyFromBeforeTwoUsesOfAKeyIsGivenTheSecond`.
