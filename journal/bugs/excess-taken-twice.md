# Correcting the `excess` of a failed charge took a recorded refund twice

**Found by** the tester of the fixes to money, a model.

**How it showed.** A recorded refund of 3,000 was paid out of a debit, the debit failed, and a card paid. The ledger took the 3,000 from the card's money, while the `excess`
still said that it had not followed them. An operator who corrected that with a transfer took them again.

**Cause.** A request counted by the caller's word under any charge but the one that had reported it, unless its notice had failed.

**Fix.** From cluster version 5, a request ends with the charge that it was carried out on, whether or not its refund has failed. The ledger then follows nothing of a
failed charge, so the exception is exactly what the books lack, before and after the next charge. The payment still lists the refund as succeeded, so that no caller makes it again.
At version 4 the exception names the request that will count.

**Tests.** `StripeBouncesTest.aRefundPaidBeforeItsChargeFailedLeavesOnlyAnExcessThoughItWasRecorded` and the test after it, and three stories of `NoticeOrderTest`.

**Cost.** A new rule. Such a refund needs an operator's transfer, as one that was not recorded does.

**What did not work.** Withdrawing the exception when the next charge comes was considered. A customer may take days to pay again, so the operator would usually have corrected and closed it by then,
and the money would still be taken twice.
