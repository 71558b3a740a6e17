# A lost id that could lead nowhere got 503 for ever, or 404

**Found by** the developers, who admitted two of the cases in the manual. The developer who fixed those, a model, found the third by reading.

**How it showed.** After a restore or a forced quorum, a refund, capture, void or reversal named a lost id.

- If 0.3.0 had issued the id, the write got 503 for ever.
- If the id's request was sent again more than a day after its key's retention, the write got a 404, which says that there never was such a payment. Callers drop a refund that gets one.
- If the replacement's key had expired, the write got 503 for ever, with the advice to send the request again. That would have paid it twice.

**Cause.** An id of 0.3.0 holds a shard, a position and 32 bits of a time. The only record that tied those to a key was lost, and the new transaction shares none of them. After the
retention a caller may use a key for another request. An id holds a part of the key's hash and nothing of the body, and even an equal body may be a new payment, so following the key could refund the wrong one.
So no such id can be made to lead to its replacement, and the API had no answer that said so.

**Fix.** At cluster version 5 a shard records the refusal `id_lost` for a lost id of its own that has no key. In the other cases the gateway sends such an id in place of the caller's.
The answer is a final 422 that says to use the new id under a new key. Before version 5 it is a 503 with the same words. A notification is listed as an exception in all three cases.

**What was considered.** Leaving the 422 unrecorded needs no new rule, but a key's answer could then change from final to applied. Measuring an id's age in the time that the ledger ran would let it lead
on after an outage of over a month, but the query for a claim has no room for the id's time, and the caller now has a way out.

**Tests.** `RestoreTest.aLostIdThatCarriesNoKeyIsRefusedForGoodAndItsReplacementWorks`, `aLostIdIsRefusedForGoodIfItsRequestIsSentAgainAfterTheRetention` and `aLostIdIsRefusedForGoodOnceItsReplacementsKeyHasExpired`.
The first two replace tests that asked for the impossible, and were expected to fail.

**Cost.** One new error code. The Java client of 0.4.0 gives it to its caller as a rejection.
