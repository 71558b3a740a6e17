# The reversal of a refund that Adyen had repeated moved nothing

**Found by** a developer, a model.

**How it showed.** A refund failed, was repeated and then reversed. It still counted.

**Cause.** The cookbook's translator gives the second try an id of its own, and sent the reversal to the first.

**Fix.** It sends a reversal to the second try if the payment has one. A second failure looks just like a repeat of the
first, so the cookbook still leaves that to the operator. Adyen's wording for a repeated refund is assumed to be that of
a capture, and could not be checked.

**Test.** `CookbookTest`.

**Cost.** None.
