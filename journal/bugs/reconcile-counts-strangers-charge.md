# `reconcile` counted a charge that the ledger does not trust

**Found by** the tester of clients and connectors, a model.

**How it showed.** An unlisted connected account used one of the platform's keys, which rightly moved nothing. `reconcile` then failed right books. If that charge had the payment's amount, it passed a row that the
ledger had never heard of.

**Cause.** The journal knows whether a fact's account was trusted, but the feed did not show it, so `reconcile` added up every charge.

**Fix.** The feed marks such a fact, and `reconcile` leaves out an account that no fact of the payment trusts. Going by the report's rows was rejected, since a trusted charge with no row must still be named.

**Test.** `JudgeTest.aConnectedAccountsChargeCountsOnlyOnceItIsTrusted`, and `StripeNamesTest.anotherAccountOfTheOrganizationIsNotThePlatform` for the feed.

**Cost.** One more field in the feed and in the client's `Transaction.Fact`.
