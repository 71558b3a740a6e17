# A refund that bore its own hold's expired key was not applied

**Found by** an independent tester, a model.

**How it showed.** Once a captured hold's key had expired, a refund with that label moved nothing, and was listed as
naming another payment. A charge with that label was a contradiction.

**Cause.** An expired key is recognised by its trace in an id, and only the capture's id was tried.

**Fix.** `SaleIds` holds both ids of a sale, and says which keys name it. `reconcile` uses it too.

**Test.** `StripeHoldsTest.eitherKeyNamesTheSaleOnceItHasExpired`.

**Cost.** One more read for a key that is not that of the charge's payment.
