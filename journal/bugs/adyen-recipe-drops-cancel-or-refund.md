# The recipe for Adyen dropped `CANCEL_OR_REFUND`

**Found by** an independent tester, a model, by reading.

**How it showed.** A refund that was made by that request left the merchant's balance as it was, and nothing was printed.

**Cause.** The recipe passes over the event codes that it does not know.

**Fix.** It follows the event's `modification.action`, and prints one that has none. That field's name is from memory of Adyen's
documentation, and no live account was used.

**Test.** The last example for Adyen in `docs/cookbook.md`, which `CookbookTest` runs.

**Cost.** None. A refund that Adyen declines is still passed over, since its amount is no proof of a capture. The page says what to do if it was recorded.
