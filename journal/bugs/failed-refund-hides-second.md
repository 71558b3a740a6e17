# A refund that had failed hid a second one of its amount

**Found by** a tester of the fixes, a model, by reading.

**How it showed.** A refund of 3,000 failed, and another was made. Only its `charge.refunded` came. Nothing moved, Stripe was not asked, and nothing was listed.

**Cause.** The charge's file kept the largest running total, and the failed refund explained that.

**Fix.** The file also keeps the total of each `charge.refunded` with its time, and the time by which each refund had failed (`RefundNotes`). A refund that had failed
before a total explains none of it. The missing one is then fetched, or listed.

No source was found for whether Stripe's total falls when a refund fails, so both are allowed for. A total is also explained once Stripe has listed all of the charge's refunds,
or if a known refund was made in the second of its event.

**Tests.** `StripeRefundsTest.aFailedRefundHidesNoSecondOneOfItsAmount`, and the three after it.
With the fix taken out again they fail. No test held its part for thin events, so `aFailedRefundHidesNoSecondOneInThinEvents` now does.

**Cost.** A few bytes in the file. Without `api_key`, and if the total does not fall, an event that is dated later than its refund causes a needless exception.
A failure in the very second of the total is [a case of its own](retry-in-failures-second.md).
