# `reconcile` failed right books if a second try bore the first try's id

**Found by** the tester of clients and connectors, a model.

**How it showed.** A refund that was recorded under Stripe's id failed, and was tried again with that id as its label. The books were right, and `reconcile` exited 4.

**Cause.** Releases before 0.4.0 recorded a notice under its label, so `reconcile` took labelled news for that of any reported refund with that id.

**Fix.** It does so only if that refund was reported with no charge, and never for a success that follows its failure.

**Test.** `JudgeTest.aSecondTryThatIsLabelledWithTheFirstTrysIdIsARefundOfItsOwn`.

**Cost.** None.
