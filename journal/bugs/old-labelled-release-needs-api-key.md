# A labelled release that 0.6.0 had counted stayed counted without `api_key`

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** The merchant kept 40.00 of 70.00, whatever events were sent again.

**Cause.** Release 0.6.0 had noted the label as proof of a refund, and only the balance transaction outweighed that note.

**Fix.** Two more facts do. One is the refund's `refund.created` with no label or reason. The other is a later edit of the
charge at which only the rest stands refunded, since every earlier refund is then the release or has failed.

**Test.** `StripeLookAlikesTest.aLabelledReleaseThatAnEarlierVersionCountedIsPutRight`.

**Cost.** One more total in such a charge's file. If the charge has other refunds, and Stripe no longer has its events, it
stays listed until it is looked up.
