# Only 500 refund and dispute events waited for a charge's notification

**Found by** an independent tester (a model).

**How it showed.** An unlabelled charge had 501 refunds before its notification. The last was never applied, and with `ignore_unnamed` nothing listed it.

**Cause.** A file keeps 500 entries, and trusted each later event to deliver its own. The list of refunds was also read only to its first page of 100.

**Fix.** A full file that has something to deliver, or meets a notification, reads all the charge's refunds and disputes from Stripe first. Every list is read to its end. A larger file
would only have moved the limit, and each event rewrites it.

**Test.** `StripeUnlabelledTest.moreRefundsThanAFileKeepsMayWaitForTheNotification` and `StripeNotifiedLossesTest.aTotalHoldsBackMoreRefundsThanOnePageLists`.

**Cost.** A request for each 100 refunds of such a charge. If Stripe no longer lets the ledger read the account, the later events are still lost.
