# `reconcile` passed a charge's rows that cancel, whatever their amount or period

**Found by** the tester of the fixes to reconcile, a model.

**How it showed.** A bounced debit of 100.00 passed with two rows of 9,999.00, and with its rows again in a later report. So did a repeated `charge` row with a `partial_capture_reversal` of that amount. The net was right in each.

**Cause.** Only the net of a charge's rows was compared, and a failure's row was allowed in any period that ended with the charge at zero.

**Fix.** A named charge's failure needs its step in the period, or an excuse at the edge. It must have the amount for which the charge was made or captured. A release must be for less than the charge.

**Tests.** `JudgeTest.aChargesRowsThatCancelMustHaveItsAmount` and the two after it.

**Cost.** A charge and its failure now differ if the ledger heard of both more than `--lateness` after `--to`, as a refund's rows do.

**Second fix.** A smaller release could still cancel a false row, and a failure was not checked unless its charge had an id. Each release and failure now needs a step that accounts for it, or is
[undecided](../three-verdicts.md) (`aReleaseThatNoCaptureAccountsForIsUndecided`, `rowsThatCancelAreCheckedThoughTheirChargeHasNoId`).
