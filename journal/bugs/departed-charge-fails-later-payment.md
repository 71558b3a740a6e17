# A charge that had left a key failed the payment which that key made later

**Found by** an audit of the known limits, by a model.

**How it showed.** A charge named a key with no payment yet, and was relabelled. A payment that the key made within a
day was `failed`, though nothing had been tried for it. If the key was that of a hold's capture, and the new label was
the hold, the charge failed its own sale for good.

**Cause.** Notices that wait under a key are copied between shards, and cannot be recalled. So the adapter parked a
failure of the charge beside them.

**Fix.** From cluster version 7 that failure says that the charge has left. A payment or hold that comes later skips all
that waited of that charge. The failure still applies if the payment came first.

**Test.** `StripeHoldsTest.aSaleIsUntouchedByAChargeThatHadLeftItsKey` and the tests before and after it.

**Cost.** A new field of a charge.

**What is left.** No search finds a charge that waits with an open hold whose key has expired, if all its events came
before that hold. If it is relabelled, it moves, and a `contradiction` says to void the hold. [That ended](authorised-charge-loses-its-payment.md) with cluster version 9.
