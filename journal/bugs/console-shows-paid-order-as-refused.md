# The console showed a paid order as refused

**Found by** an independent tester, a model.

**How it showed.** A wallet's payment with the key and reference `order-77` was refused, and a card then paid with that reference. A search showed only the
refusal.

**Cause.** The search stopped at its first match. Two earlier fixes had each added a case to that order.

**Fix.** It asks for an account, a key, a reference and a charge at once, and shows every match. If one of them cannot be asked, it says that there may be more.

**Test.** `ConsoleTest.showsEveryMatchSoAPaidOrderNeverReadsAsRefused`.

**Cost.** A search for an account or a key now asks every shard too.
