# A charge's contradiction stayed open after its label was put back

**Found by** an independent tester, a model.

**How it showed.** A charge was labelled with another payment, and then with its own again. The exception still named
the other.

**Cause.** Nothing withdrew that exception.

**Fix.** An edit of a charge's label withdraws the contradiction of the label that it replaces. The file keeps the time
of the last edit, so that an older event does not list it again.

**Test.** `StripeLabelsTest.aChargesWrongLabelIsListedOnlyWhileItBearsIt`.

**Cost.** One more write for such an edit.
