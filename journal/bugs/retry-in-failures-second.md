# A refund that was made in the second of another's failure was neither counted nor listed

**Found by** the tester of connectors, a model.

**How it showed.** A refund of 3,000 failed, and another was made in the same second. Only its `charge.refunded` came. The merchant kept 10,000 where Stripe booked 7,000, with no exception.

**Cause.** Stripe's times are whole seconds. In a tie the failure was taken to follow the total, so the failed refund explained it, and Stripe was not asked.

**Fix.** A refund that failed in the second of a total makes the ledger ask Stripe for the charge's refunds. Without `api_key`, the charge is listed if it has [more events than refunds](../objects-describe-themselves.md).

**What failed.** The first fix listed such a total unless a known refund was made in that second. It missed a retry in the second of the first try, and listed a lone refund for nothing.

**Tests.** `StripeRefundsTest.aFailedRefundHidesNoneThatIsMadeInTheSecondOfItsFailure`, and the three after it.

**Cost.** One look-up for a refund that fails in the second of its `charge.refunded`.
