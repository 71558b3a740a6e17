# A thin event stayed listed as unfollowed after it had been applied

**Found by** the tester of connectors, a model.

**How it showed.** Stripe answered one fetch with 403, so a thin `refund.created` was listed as having moved nothing. Healing applied the refund, and so did the event when it was sent again, but the exception stayed.
An operator who trusted it would have taken the refund a second time.

**Cause.** It was listed outside the charge's file, since the charge was unknown, and nothing withdrew it.

**Fix.** Each thin event that is applied, and each event that is healed, withdraws it (`UnfetchedEvent`). It names the object, type and second, in place of the event's id.
Stripe's guide to [duplicate snapshot and thin events](https://docs.stripe.com/webhooks/thin-event-idempotency) shows that the two forms have different ids, so healing could not have found it by that.

**Tests.** `StripeLookUpsTest.aThinEventIsListedOnlyUntilItHasBeenApplied` and `StripeHealingTest.aThinEventThatCouldNotBeFetchedIsListedUntilItsFullOneIsHealed` fail without the fix.

**What failed.** At first the event waited for that write, so it got 503 while a shard was down that it did not need. The tester of the fix, a model, showed that on five nodes. It now waits for at most 2 s, and succeeds
either way (`StripeTest.aThinEventNeedsNoMoreShardsThanItsFullOne`).

**Cost.** Each thin or healed event takes one more write, perhaps on another shard. A full event that is pushed is spared that, and withdraws nothing.
If Stripe dates the two forms in different seconds, or healing has passed the full one for the last time, the exception stays until the thin event is sent again.
The exceptions for an event that cannot be read, or that healing gave up on, are still for an operator to close, since their text holds the failure of that attempt.
