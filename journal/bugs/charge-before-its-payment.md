# A charge that came before its payment was forgotten with the key

**Symptom.** A Stripe charge named a key, and its events came just before the payment. Once the key had expired, a refund or dispute moved nothing, and was listed as `unmatched`. 0.5.0 has this too.

**Cause.** Waiting notices reach their payment inside the ledger, so the charge's file never learned the payment's id.

**Fix.** If such a charge is older than the retention of keys, the adapter finds its payment by the search for charges. `OpenFileTest.aChargeThatCameBeforeItsPaymentKeepsItOnceTheKeyHasExpired` covers it, with a reused key too.
