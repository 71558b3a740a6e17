# A `payments` key made spendable money

**How it showed.** A cart's refund had been reported, and its sellers shared it. A `payments` key requested it for one seller, who had been paid out.
That seller went into debt, and the other's `available` rose.

**Cause.** A request for a reported refund [is forced](reported-refund-stays-on-other-seller.md), whoever sends it. The API checked only `allow_owed`.

**Fix.** From cluster version 8, such a key's refund carries `IfShort.REFUSE`, and none of its debits is forced. The other orders of that role force none.
The mark is in no fingerprint and no record, so a retry replays whichever API key sends it.

**What was not done.** Demanding `allow_owed` of everyone would have brought the earlier bug back for `write` keys. A look at the payment before the order would race with the notice.

**Test.** `CardsApiTest.onlyAKeyThatMayMakeDebtsMovesAReportedRefundToAPaidOutSeller`.

**Cost.** That request gets 402, and a `write` key must send it under a new idempotency key.
