# A separate refund is taken for a request with no id

This is still open, and no fix is possible.

**Found by** the developers, models. The manual admits it.

**How it shows.** A refund of 300 is recorded with no id. Another of 300 is made at the processor, and its notice comes first. Only 300 has moved until the second notice comes.

**Cause.** The ledger has seen a request of 300 and a notice of 300 under an id that it does not know. That is exactly what it sees when the notice is the request's own, where
moving money again would refund twice. No rule can tell two equal histories apart.

No other field helps. A notice that is dated before the request may be its own, since a caller may ask the processor first. A label or an idempotency key at the processor can show that
two are the same, but its absence does not show that they differ.

**Fix.** None, but from cluster version 6 the API shows such a refund as `presumed`. The second notice puts it right, and a request with an id of its own never has the fault.

**Test.** `NoticeOrderTest.aSeparateRefundIsNotTakenForARequestThatWaitsForItsNotice`, which is expected to fail.

**What did not work.** Listing each such pairing would list every refund that has no id. Demanding an id would break the callers that ask the ledger before the processor.

Two more cures were weighed later. Holding the presumed amount back from `available` never ends in the usual case, where the notice is the request's own
and no second one comes. So every refund with no id would freeze as much again for good. Demanding an id makes those callers invent one, and unless the
processor echoes it, each of their refunds counts twice for good. The present fault lasts only while one of the processor's notices is undelivered. It leaves
the balance that a ledger with ids has while the separate refund's notice is late, and that money can be paid out too.
