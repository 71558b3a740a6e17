# A second try that a failed charge had paid out was shown as failed

**Found by** a tester of the fixes, a model.

**How it showed.** A labelled refund failed, was tried again and succeeded. The debit then bounced. The payment listed the refund as failed, so a caller might have made it a third time.

**Cause.** The request's row knew that a try had failed, and not that another had succeeded.

**Fix.** The list looks for a refund with that label that still stands.

**Test.** `NoticeOrderTest.aSecondTryThatWasPaidOutOfAFailedChargeIsListedAsSucceeded`.

**Cost.** None.
