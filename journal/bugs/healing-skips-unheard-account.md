# Healing said nothing of connected accounts that it never read

**Found by** an independent tester, a model.

**How it showed.** Both events of a connected account's first sale were dropped. The refund was not applied, and there was no exception.

**Cause.** Healing knew of accounts only from its setting and from delivered events.

**Fix.** It asks Stripe for the platform's accounts daily, and lists one `healing_gap` if it may not be reading them all. It looks at the latest 100 events of 12 of them a day, in turn, and enrols one that names a payment. It cannot read them all as it does the others. By arithmetic, 100 idle accounts would take over 25,000 reads a month, where a small platform is allotted 10,000, and many platforms make no charge on a connected account.

**Tests.** `UnreadAccountsTest`.

**Cost.** Up to 13 reads a day, and one exception to close for a platform with such accounts or a key that may not list them.
