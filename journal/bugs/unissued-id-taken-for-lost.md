# At version 4, a malformed id under a used key was taken for a lost one

**Found by** the tester of the operator's tools, a model. No release had it.

**How it showed.** 0.4.0 had recorded a 404 for a void of `a%20b` in a batch. Its retry on 0.5.0 got 503 until `finalize`, with advice about a restore that had never happened.
So did any request that reused a key with another malformed id.

**Cause.** When a key is bound to another order, the gateway asks whether the id was lost and has a replacement. A malformed id carries a digest where a key's prefix would be, and that led nowhere.

**Fix.** The gateway does not ask that of an id which the ledger never issued.

**What stays.** 0.4.0 [does not decode](batch-path-not-decoded.md) a batch's paths. So it answers `idempotency_key_reused` to an item with an escape that 0.5.0 has applied, and 0.5.0 answers 400 to a malformed escape for which 0.4.0 recorded 404.
No money moves twice, and no real id needs an escape. Not decoding until `finalize` would bring the earlier bug back for that time, so the manual says to use no escapes.

**Test.** `ForeignIdsTest.anIdThatWasNeverIssuedIsNotTakenForALostOneAtVersion4`. For what stays, `alsoIfItsEscapeIsMalformed` is expected to fail.

**Cost.** None.
