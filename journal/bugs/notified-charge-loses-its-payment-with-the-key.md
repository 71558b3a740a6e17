# A labelled charge lost its payment with the key, if your notification had come first

**Found by** an independent tester (a model), on a real node.

**How it showed.** A notification and then `charge.succeeded` waited for one key's payment. Once that key had expired, a dispute was listed as `unmatched` and moved nothing, and a payout took the money.

**Cause.** The search found the payment, and passed it over because its charge had been described in the ledger's own format first.

**Fix.** A payment that the label's key made is the charge's, whoever described that first. A charge whose first event comes only after the key's expiry searches too.

**Test.** `StripeClaimsTest.aChargeStaysWithItsPaymentAfterThatKeyHasExpired`, and the test after it.

**Cost.** That first event needs every shard.
