# Behind a load balancer, the clients stayed with a node that could not serve

**Found by** an independent tester, a model.

**How it showed.** HAProxy had dropped a node that was cut off from its peers, but all 20 later payments of a Python and a TypeScript client were
unknown after 30 s. In a split of five nodes both sides passed `/health`, and Java's payments timed out too.

**Cause.** A 503 counted as a sign of life, so the stream never closed, and with one URL every retry took that stream.

**Fix.** A stream that answers only 503 is replaced. That alone does not help in a split, where the node still serves some shards. So a retry to the
same URL also [takes a new connection](../retries-on-new-connections.md).

**Test.** `NetworkScenariosTest.aClientBehindABalancerLeavesANodeThatIsCutOff` and `aClientBehindABalancerPaysThoughItsNodeServesOnlyOtherCalls`.

**Cost.** While a shard is unavailable, a client with one URL opens more connections.
