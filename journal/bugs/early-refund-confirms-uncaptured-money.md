# A refund that overtook a partial capture confirmed the whole payment

**Found by** an independent tester, a model.

**How it showed.** Stripe authorised 100.00, captured 30.00 and refunded 5.00. The refund's event came before the
capture's, and a payout took 95.00. A dispute did the same.

**Cause.** A refund with a reason or a label, and any dispute, went to the ledger while the captured total was unknown.
Unknown was stored as 0, and the ledger read 0 as the whole payment.

**Fix.** Nothing that implies money is sent until its charge [has an outcome](../captured-money.md). With an API key the
charge is fetched. The same rule covers a success that gives no total, and a refund that names no charge.

**Test.** `StripeCapturesTest.aRefundOrDisputeThatOvertakesAPartialCaptureConfirmsNoMoreThanThat`,
`aSuccessThatGivesNoTotalIsLookedUpOrListed` and `aRefundThatNamesNoChargeConfirmsNothingAndCountsOnceItIsSentAgain`.

**Cost.** One look-up for such an event. Without an API key it is an `unmatched` exception until the capture's event
comes.
