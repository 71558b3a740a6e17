# A refund that 0.4.0 had kept from the ledger stayed unlisted after the upgrade

**Found by** a tester of the fixes, a model.

**How it showed.** Under 0.4.0 a debit's failure came before the event of a refund that the debit had paid out. The merchant kept that money, and `finalize` listed nothing.

**Cause.** That release filed the refund as one that had moved nothing, and the backfill read only the journal.

**Fix.** The journal does have the charge's failure. The backfill hands each failed charge to the adapter (`OldCharges`), which lists from the charge's file what Stripe has paid out of it, disputes too.
It sends no notice and asks Stripe nothing, since [moving money spoiled right books](backfill-spoils-right-books.md). If a recorded refund still counts, the exception says that it may be that one.

**Test.** `StripeBouncesTest.aRefundThatVersion4KeptFromTheLedgerIsListedByTheBackfill`, and the test after it. Of 300 random stories on a real node of 0.4.0 that was then upgraded, every wrong balance was listed, and none changed.

**Cost.** The walk reads one file for each failed charge, and waits for that file's shard. A refund that 0.4.0 did pass on may be listed under both the payment and the charge.

**What did not work.** The first build passed its test and stalled the walk on a real node, since it went on from the wrong thread. The test now checks the thread.

A failure that [still waited for its payment](waiting-failure-escapes-backfill.md) at `finalize` needed a fix of its own.
