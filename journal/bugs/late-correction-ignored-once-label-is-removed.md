# A label's correction was ignored once the label had been removed

**Found by** an independent tester, a model.

**How it showed.** With `api_key`, a charge's key was corrected before either key had paid, and its label was then removed. The
correction's event came after that. The first key's payment succeeded and was paid out, and nothing was listed.

**Cause.** An edit moves a charge between unpaid keys only if it is the latest, which the adapter asks Stripe. A charge with no label
made every edit look outdated.

**Fix.** Such a charge decides nothing, so the events' own order does, as it does without `api_key`.

**Test.** `StripeEarlyChargesTest.aCorrectionCountsThoughTheLabelHasSinceBeenRemoved`, which failed first.
