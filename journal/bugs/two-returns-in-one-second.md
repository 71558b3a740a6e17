# A refund that was returned twice in one second was listed once

**Found by** an independent tester (a model).

**How it showed.** The first return's exception was closed, and the second return listed none.

**Cause.** Returns were told apart by their events' times, which are whole seconds.

**Fix.** From cluster version 9 they are told apart by their events' ids. One that was noted before that stands for any other of its second.

**Test.** `StripeReturnsTest.soIsOneInTheSecondOfTheFirstWhoseSuccessWasMissed`.

**Cost.** Stripe may report one return under two ids, which looks the same. A closed exception then comes back, but only while the refund does need action. That is better than a missing one.
