# A recorded release that was only seen with its label stayed counted and unlisted

**Found by** an independent tester of the fix for labelled refunds, a model.

**How it showed.** Without `api_key`, a release was recorded as a refund and labelled, and its `refund.created` never came.
The merchant had 6,000 of Stripe's 8,000, with no exception.

**Cause.** Nothing then proves that it is a release, and the exception for that case looked only at the refund's id.

**Fix.** It looks at the label too. The money stays wrong until that event comes, but is listed. A true refund that
looks the same is listed too, so `aRefundThatWasNeverSeenWithoutItsLabelDoesNotFailAsTheRelease` now expects that exception
beside the same money. Nobody else has checked that change.

**Test.** `StripeLimitsTest.aRecordedReleaseThatWasOnlySeenWithItsLabelIsListed`.
