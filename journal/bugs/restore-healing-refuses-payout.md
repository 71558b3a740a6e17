# The steps of a restore let a refund in before a lost payout

**Found by** the tester of clients and connectors, a model.

**How it showed.** After the backup a merchant was paid out, and a refund then left it in debt. After the restore, healing applied the refund first. The payout was refused for good when it was sent again, and the merchant
could be paid out a second time.

**Cause.** A restored ledger lets in no notification by itself, since it has a new webhook secret and no `stripe` or `healing`. But the manual carried those over before requests were sent again. After a forced quorum
healing went back as soon as the shard was mended, and the runbook did not stop it.

**Fix.** Both pages now hold back notifications and new requests until the lost requests are in, and say what to do about a payout that is refused all the same. The ledger cannot do that by itself, since only the callers
know when they have sent everything.

A tester of this fix, a model, showed its mirror: a payout that a won dispute had funded is refused in the new order. No fixed order suits both. But that payout can be entered under a new key
once the notifications are in, while one that a refund has overtaken never can. So the order stays, and the steps now end with that second pass.

**Test.** None in the suite, since only the pages changed. The tester's script passes on real processes in the new order.

**Cost.** After a forced quorum, the nodes that heal are restarted twice, and notifications wait until the requests have been sent.
