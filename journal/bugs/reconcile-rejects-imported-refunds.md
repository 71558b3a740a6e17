# `reconcile` called a refund missing that the ledger had

**Found by** an independent tester (a model).

**How it showed.** An imported refund's row had no label, and was missing on both sides. The same went for an unlabelled charge of an unlisted connected account, whose notification
had come before its payment. A report with no label column was refused.

**Cause.** A row with no label was placed only by a trusted fact that names a charge. A refund request names none, and that account's facts are not marked as trusted.

**Fix.** Such a row goes to the payment that its charge has collected. An account is trusted once a notification has named its charge, as in the ledger. `source_id` may stand in for
the label columns.

**Test.** `ExpiredKeysTest.aReportWithNoLabelsFindsARecordedRefundByItsCharge` and `JudgeRefundsTest.anAccountSpeaksForThePaymentOnceANotificationHasNamedItsCharge`.

**Cost.** One search of every shard for each such row, including another system's. An imported refund's row needs its `charge_id`.
