# The exception for a doubtful release was never withdrawn

**Found by** a tester of the fixes, a model.

**How it showed.** A release's events came between the request for a whole refund of the next charge and that refund's notice. The `contradiction` stayed open after the notice.

**Cause.** It was listed for the released charge, and the event that settles it is of another charge, whose file did not know of it.

**Fix.** It is noted in the file of the charge that collected the payment. Each event of that charge withdraws it once the request no longer waits for its notice.

**Test.** `StripeBouncesTest.theContradictionOfALateReleaseIsWithdrawnOnceTheRequestsOwnNoticeHasCome`.
With the fix taken out again, the server's tests of it fail.

**Cost.** A read of the payment for each event of a charge that has such a note. If a later charge that collects the payment, or a notification in the ledger's own format, settles the request, it takes
one more event of the second charge to withdraw it.

**What did not work.** Taking every such release for the request ends with the right money, but meanwhile shows a refund as failed that is about to be made.
