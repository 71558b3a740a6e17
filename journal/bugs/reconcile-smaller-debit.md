# `reconcile` failed right books for a debit of less than its payment

**Found by** the tester of clients and connectors, a model.

**How it showed.** A debit of 80.00 for a payment of 100.00 differed in the period in which it was submitted, and again in the one in which it succeeded.

**Cause.** The feed did not say what a charge was for until it had collected, so `reconcile` took the payment's amount.

**Fix.** A fact shows `charge_amount`, and `reconcile` expects that of a debit that is under way.

**Test.** `JudgeTest.aDebitForLessThanItsPaymentIsBookedForItsOwnAmount`.

**Cost.** One more field in the feed, and in the client's `Transaction.Fact`.
