# `reconcile` could not place the release of a partial capture that had no label

**Found by** the tester of connectors, a model. It assumes that such a row's source is the release's refund, since no live report is at hand.

**How it showed.** The label was only on the charge, so the report's rows had none. The `partial_capture_reversal` was missing in the ledger, and its charge differed.

**Cause.** A row with no label is placed by its source, and the ledger never hears of a release's id.

**Fix.** A charge's rows go by the column `charge_id`, if the report has it.

**Test.** `ReportTest.aReleaseBelongsToItsChargeAndARefundIsItsOwnSource`.

**Cost.** Such a report needs that column.
