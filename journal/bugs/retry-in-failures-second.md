# A refund that was made in the second of another's failure was neither counted nor listed (partly open)

**Found by** the tester of connectors, a model.

**How it showed.** A refund of 3,000 failed, and another was made in the same second. Only its `charge.refunded` came. The merchant kept 10,000 where Stripe booked 7,000, with no exception.

**Cause.** Stripe's times are whole seconds. In a tie the failure was taken to follow the total, so the failed refund explained it, and Stripe was not asked.

**Fix.** A refund that failed in the second of a total explains none of it. Stripe is asked for the charge's refunds. Without `api_key` the total is listed, unless a known refund was made in that second.

**Tests.** `StripeRefundsTest.norOneThatIsMadeInTheSecondOfItsFailure` and `norIfBothAreMadeInThatSecond` fail without the fix.

**What stays.** Without `api_key`, if the first refund was also made in that second, the two `charge.refunded` have the same total and time, and pass for one (`whichIsListedIfStripeCannotBeAsked`, which is expected to fail).
Listing every such total would leave a false exception for each refund that fails at once. Keeping each event's id would tell them apart, but changes the file's format, and was not tried.

**Cost.** One look-up for a refund that fails in the second of its `charge.refunded`. Without `api_key` that is a needless exception, if the event is dated later than its refund
(`aLoneRefundThatFailsInTheSecondOfItsTotalIsNotListed`, which is expected to fail). The fix stays, since a refund that nobody counts is worse.
