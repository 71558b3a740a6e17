# A debit that began before its payment lost it once the key had expired

**Found by** the developers, models, who had listed it as a limit. `StripeOrdersTest` met it in about 3% of its new
stories.

**How it showed.** A charge's first events waited under a key, and the payment took them. After the key had expired, the
debit's success or failure was `unmatched`.

**Cause.** The adapter never learns the id of such a payment, and finds it by a search for the charge. Only charges that
had collected were indexed.

**Fix.** From cluster version 7, each charge whose notice had waited is indexed. The walk over old records adds
the earlier ones, which a tester, a model, found missing (`OldRefundsTest`). The adapter takes a payment that it
finds so if its id shows the key.

**What did not work.** A charge that was only authorised sends no notice, so it leaves nothing to find. Sending a notice
of processing for it was weighed, and not built: it would make `reconcile` expect a row, and put off `pending_too_long`
by 20 days. Such a charge is still listed, and needs a label by id.

**Test.** `StripeEarlyChargesTest.aDebitThatEndsAfterTheKeyHasPaidAgainFindsTheFirstPayment`. The test after it is
expected to fail.

**Cost.** One row of the index for such a charge.
