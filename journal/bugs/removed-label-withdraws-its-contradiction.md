# A removed label withdrew its contradiction

**Found by** an independent tester, a model.

**How it showed.** A Stripe charge named one payment, was corrected to another, and then lost its label or got a mistyped
id. The order of the events decided which merchant got the money, and no order left an exception.

**Cause.** Such an edit names nothing, so the name before it still counts. But `Naming` withdrew that name's
contradiction, and listed none if the edit had overtaken the correction.

**Fix.** Only an edit that gives a name withdraws a contradiction or replaces a label. So the charge goes to its last
name, or stays with its first and is listed. The test first expected a charge to follow the correction when all three
events come in reverse. It does not, since the intent's label is then the first that the ledger sees. That case is listed.

**Tests.** `StripeEarlyChargesTest.aCorrectionWhoseLabelIsLostIsFollowedOrStaysListed`.

**Cost.** If a wrong label is removed, and the right one is put back in a later edit, the contradiction stays until an
operator closes it. That edit does not say which name was wrong.
