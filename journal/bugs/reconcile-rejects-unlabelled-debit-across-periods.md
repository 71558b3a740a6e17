# `reconcile` rejected both reports of an unlabelled debit that crossed a period's end

**Found by** an independent tester (a model), on a real node.

**How it showed.** A debit was booked in one period, and succeeded and got its notification in the next. The first report "differed", and the second lacked a row.

**Cause.** The payment's only fact is the success. The judge allowed a booking before a fact only within `--lateness`, though the fact gives the time at which the charge was made.

**Fix.** Such a charge may have been booked at any time since it was made. That is an excuse, which the neighbouring report bears out. If the report before reaches back that far and lacks the row, the row is missing.

**Not built.** Telling debits by the prefix `py_`, for which we found no promise in Stripe's documentation. Recording the debit's earlier state needs a new field in the feed.

**Test.** `VerdictsTest.aChargeThatIsFirstHeardOfAsCollectedMayHaveBeenBookedWhenItWasMade`. One line of `JudgeTest.aChargeThatCameBeforeItsPayment…` demanded "missing" for this very case, and now demands "excused".

**Cost.** The missing row of a card that was authorised in an earlier period gives exit code 3 in place of 4, unless a report given with `--previous` reaches back to the authorisation.
