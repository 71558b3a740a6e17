# `reconcile` passed a charge's rows that cancel, whatever their amount or period (partly open)

**Found by** the tester of the fixes to reconcile, a model.

**How it showed.** A bounced debit of 100.00 passed with two rows of 9,999.00, and with its rows again in a later report. So did a repeated `charge` row with a `partial_capture_reversal` of that amount. The net was right in each.

**Cause.** Only the net of a charge's rows was compared, and a failure's row was allowed in any period that ended with the charge at zero.

**Fix.** A named charge's failure needs its step in the period, or an excuse at the edge. It must have the amount for which the charge was made or captured. A release must be for less than the charge.

**Tests.** `JudgeTest.aChargesRowsThatCancelMustHaveItsAmount` and the two after it.

**Cost.** A charge and its failure now differ if the ledger heard of both more than `--lateness` after `--to`, as a refund's rows do.

**What stays.** A smaller release can cancel a false row (`norDoesASmallerOneHideAFalseRow`). The ledger does not hear of releases, and with no live report of several captures at hand, a closer bound might fail right reports.
A failure's period is not checked unless the ledger and each row name the charge, nor its amount unless the ledger was told the charge's id and amount (`rowsThatCancelAreCheckedThoughTheirChargeHasNoId`).
Without ids, a failure that was heard of first leaves no step, and several attempts cannot be told apart. Both tests are expected to fail, and no fix was tried for either.
