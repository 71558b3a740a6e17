# The recipe for Adyen misread four currencies

**Found by** an independent tester, a model.

**How it showed.** A capture of 150,000 IDR was booked as 1,500, with no exception. CVE did the same, and a refund in CLP or ISK took
100 times its amount.

**Cause.** The recipe passed Adyen's amounts on as ISO 4217 minor units. Adyen gives CLP and ISK two decimals, and CVE and IDR none. We
read that in a copy of Adyen's table, and met no live account.

**Fix.** The recipe converts those four.

**Test.** The last example for Adyen in `docs/cookbook.md`, which `CookbookTest` runs.

**Cost.** None.
