# A debit that followed a failed charge was watched by nothing

**Found by** the tester of connectors, a model.

**How it showed.** A debit bounced and a second was submitted, whose success was never delivered. The payment stayed failed, with no exception however long it waited.
`reconcile` passed it, although the report had the second debit's money.

**Cause.** Only a pending payment was entered among those that wait for a slow charge. `reconcile` expected nothing of a payment with any failure.

**Fix.** From cluster version 5, so is a failed one that has another charge under way. It is `pending_too_long` after 21 days. At any version,
`reconcile` names its total as differing while the debit is under way.

A closed exception stays closed, so that of a first debit at first hid the second. The text now counts the charges that have failed, which makes each try a matter of its own.
A failure closes the earlier try's exception even if the next debit is already under way, or a repeated event would list that debit twice.

**Test.** `NoticeOrderTest.aSlowDebitIsOverdueOnlyAfterThreeWeeks` and `aSecondDebitIsListedOnceThoughTheFirstHadBeen`. The model demands the same. `JudgeTest.aDebitThatIsBookedForAPaymentThatHasFailedIsFound`.

**Cost.** A new rule.

**What did not work.** Making the payment pending again would take the customer's money before any charge has succeeded, and would move its state back.
