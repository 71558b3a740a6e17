# A payout that was sent again before its funds was refused for good

**Found by** a tester, a model. The manual had since stated it as a limit.

**How it showed.** A loss took a deposit and the payout that it had funded. The payout was sent again first and got a final 402, though the bank had paid it. A missing account or a lost unblocking did the same.

**Cause.** Nothing told a shard that its state might lack what callers had been promised.

**Fix.** Such a refusal is [withheld](../resending.md) as a 503 until an operator says that the resending is over.

**Test.** `LostMajorityTest.aPayoutThatHadSucceededIsNotRefusedForGoodIfItIsSentAgainBeforeItsFunds`, which was expected to fail, and `ResendingTest`.

**Cost.** One more step after each loss. A refusal and an `up_to` read one more register, and a payment that succeeds reads none.

A customer's payment or hold [followed later](resent-payment-refused-for-good.md).
