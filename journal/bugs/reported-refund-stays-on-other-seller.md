# One seller's refund stayed on another seller

**Found by** an independent tester, a model.

**How it showed.** A cart's refund was reported first, and shared among its sellers. Its own seller was paid out, and
the request with `merchant` then got 402. The other seller bore 600 of 1000.

**Cause.** The request needed funds, although the processor had already paid the refund.

**Fix.** From cluster version 7, a request for a reported refund is forced, like the fact, and its seller goes into
debt.

**Test.** `SellersOrderTest`, with its story in `cart-stories.csv`.

**Cost.** A `payments` key can put a seller into debt, but only for a refund that the processor has reported.
`SplitsTest` had demanded the refusal, and now demands the debt. The model no longer calls such a debit voluntary.
It demands that the feed shows the success first, and that the request gives the payer nothing.
