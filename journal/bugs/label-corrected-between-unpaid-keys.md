# A label that was corrected between two unpaid keys confirmed the wrong payment

**Found by** an independent tester, a model.

**How it showed.** A charge's key was corrected before either key had paid. The first key's payment then succeeded and was
paid out, and the second stayed pending.

**Cause.** Only a mistyped id could give way to a name with no payment, since events may come in any order.

**Fix.** An edit of the label, or a thin event's fetch, shows which is the later one, so a key with no payment gives way to
that too. Other events that bear the key which was left do not move the charge back.

**Test.** `StripeEarlyChargesTest.aKeyWithNoPaymentMayBeCorrectedToAnother`.

**Cost.** None.
