# A payment that was sent again before its funds was refused for good

**Found by** a developer, a model, who had stated it as a limit.

**How it showed.** A loss took a top-up and the purchase that it had funded. The purchase was sent again first and got a final 402, though its caller had been told of its success.

**Cause.** [The time of resending](../resending.md) left out a customer's 402, to spare the cluster the retries of customers who are really short.

**Fix.** That exception is gone. Every refusal for lack of funds is withheld until the resending ends.

**Test.** `ResendingTest.aPaymentIsNotRefusedForGoodBeforeItsFunds`, which was expected to fail, and `aHoldThatLacksFundsIsRefusedOnlyAfterTheEnd`.

**Cost.** From a loss until `cluster end-resending`, a customer who is really short gets 503, and the client repeats that call. The manual already keeps new requests out for that time.
