# A connected account's dropped event was not healed

**Found by** the developers, models. The manual admitted it.

**How it showed.** If Stripe never delivered a refund's event for a connected account, the ledger did not follow it and listed
nothing. Reconciling that account's report found it.

**Cause.** Stripe lists events account by account, and healing read only the platform's list. An account that names payments by
id need not be in `connected_accounts`, so nothing knew that it exists.

**Fix.** A register on shard 0 holds the listed accounts and each whose charge has named a payment (`ConnectedAccounts`). They are read
in turn, as one more list. One whose list Stripe refuses, or for which there is no room, is a `healing_gap` and stops no other.

**Test.** `StripeHealingTest.theDroppedRefundOfAnAccountThatIsNotListedIsHealed`, the two after it, and
`aListedAccountsDroppedEventsAreHealedBesideOneThatHasLeft`.
With the fix taken out again, the server's tests of it fail.

**Cost.** Up to 8,480 more reads a month while idle, for up to 96 accounts together, from their own allocation. The pauses grow
with their number, up to a day. The API key must be allowed to read connected accounts' events. An account's first event on each node needs shard 0.

**What did not work.** Reading only the listed accounts left the others silent. Reading any number cannot work: one round of 40,000 accounts would take over
half an hour of Stripe's rate limit. So those past 1,000 are listed instead. An account that sent its last event to 0.4.0 is known only from its next.
