# `reconcile` gave up at a gateway's first error while it looked up keys

**Found by** the tester of clients and connectors, a model.

**How it showed.** One 502 for `GET /v1/payments?key=` ended the command with the exit code of a bad file. After 30 s of 503 it gave up, whatever `--timeout` said. A gateway's 404 with a `code` was taken for a key with no payment.

**Cause.** The look-ups use the load generator's client for its pipelining. That retries only what a node itself calls retryable, and they gave it a fixed patience.

**Fix.** A look-up is repeated until `--timeout`, unless its answer is a payment or has the `code` and the `"retryable": false` of the ledger's refusals. That is the Java client's rule.

**Test.** `PaymentKeysTest`.

**Cost.** None was measured. The start of each answer is parsed twice.
