# The walk after `finalize` made right books wrong

**Found by** a tester of the fixes, a model.

**How it showed.** Under 0.4.0 a recorded refund failed, was tried again and was paid out. The debit bounced and a card paid, and the merchant rightly had 7,000. After `finalize` it had 10,000, with no exception.

**Cause.** The walk left the paid try alone, but repeated the failed one, which ended the same request. Only an event of that charge would have listed what was paid out.

**Fix.** The walk repeats no refund's notice of a payment that has a refund which outlived its charge.

**Test.** Two stories of `BackfillTest.refundsEndWithWhatTheProcessorKept`.

**Cost.** Such a payment keeps what 0.4.0 made of it until its events are sent again.
