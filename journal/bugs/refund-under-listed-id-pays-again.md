# A request under the id that the payment already listed returned the money again

**Found by** the tester of the core, a model.

**How it showed.** A refund of 400 was recorded with no id, and its notice `re_1` stood in for it. A request for `re_1` under a new key got 201, and moved another 400, with no exception.

**Cause.** The request took the notice for itself, so the first request lost its pair and counted again. That was meant, for a caller who had made two refunds, but nothing tells that caller from one who records one refund twice.

**Fix.** From cluster version 5, a request for a refund that the payment's charge has reported is refused if it would move money. If there really are two refunds, the second notice moves it.

At version 4 a node of 0.5.0 looks at the payment first, and answers such a request with 503 (`StandIns`). That needs no new rule. A notice that comes between the look and the request is harmless, since the request
was then sent before it, and version 5 accepts that too. A node that still runs 0.4.0 has the old fault, also for a retry (`norCanItAtVersion4`, which is expected to fail).
A tester showed that the first build missed a label that is asked for after its notice's id, and held back the id of a failed refund. It also stopped looking when the node heard of version 5, which the payment's
shard may do later. Each gateway now looks until that shard's status says so.

**Tests.** `NoticeOrderTest.aFailedRefundThatStandsInForARequestWithNoIdCannotBeAskedFor`, and `StandInsTest` for version 4. One story demanded the second payment in that order, and now has both notices.

**Cost.** A new rule. Until `finalize`, each refund with an id takes one more read, and the payment's timeline if one of its amount has been reported. Afterwards a gateway reads each shard's status once.
