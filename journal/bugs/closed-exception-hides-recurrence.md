# A closed `second_charge` hid what became of its charges

**Found by** the tester of clients and connectors, a model.

**How it showed.** A customer was charged twice. The operator refunded the duplicate, and closed the exception. The refund then failed, and nothing was listed. Nor was anything if the other charge was refunded.

**Cause.** A matter is known by its text, and stays closed. This one's said nothing of refunds. In the same way, a closed `excess` hid an equal one after the first refund had failed, and a refund that came back hid its second return.

**Fix.** From cluster version 5, a `second_charge` states what has been taken of both charges. Sums can return to what they were, so it counts the disputes and the failed refunds too, and an `excess` counts the latter.
What version 4 listed is replaced at its next change. The exception for a refund that has come back counts its returns. It stated their time at first, and a tester showed that a late event then listed one return twice.

**Tests.** `NoticeOrderTest.aClosedSecondChargeDoesNotHideWhatBecomesOfEitherCharge` and its neighbours, and `StripeReturnsTest.aSecondReturnIsListedThoughTheFirstWasClosed`.

**Cost.** A new rule, and a count in the state of a payment with a failed refund. Each later refund or dispute of a payment with two charges lists it again.
