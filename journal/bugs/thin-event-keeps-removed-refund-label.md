# Thin events missed the removal of a refund's label

**Found by** an independent tester, a model.

**How it showed.** A refund bore another request's `payledger_refund`. Removing that left the wrong seller charged.

**Cause.** A removal was read only from an event's `previous_attributes`, which a fetched object lacks.

**Fix.** A fetched refund with no label counts as a removal if the charge's file has it with one from no later time.

**Test.** `StripeRefundLabelsTest.aThinEventShowsThatALabelWasRemoved`.

**Cost.** None.
