# `account import` ignored a column `allow_negative`

**Found by** an independent tester, a model.

**How it showed.** An internal account was created without it, and the right definition then got `account_exists`.

**Cause.** The import read five of a definition's six fields, and passed over other columns.

**Fix.** It reads the column, and refuses `true` for other kinds before anything is sent. A field that is added later cannot be lost in the same way, since [every unread column is refused](import-drops-column-of-amounts.md).

**Tests.** `ImportSendingTest.anInternalAccountMayBeAllowedToGoNegative`.

**Cost.** None.
