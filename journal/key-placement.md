# Where an idempotency key lives

## Problem

The same key must give the same result, and the same key with another body must be rejected, across 65 billion keys on
hundreds of shards. A payment runs on its payer's shard, and the payer is part of the body. So a store of keys beside the
payment cannot see a reuse that names another payer: it lands on another shard and is paid again. A bounded model check
of the design found this before any code existed.

## Options

| option | log rounds for a payment | why not |
|---|---|---|
| Keys on the payer's shard | 1 | Pays a reused key twice, as above |
| Keys scoped to a payer | 1 | Changes the contract, and hides the very mistake that keys are for |
| The payment on the key's shard | 1, plus a gather | Every customer is split over every shard, and nearly every debit must first fetch rights |
| One service for all keys | 2 | Central, so it caps throughput and availability |
| Two-phase commit of key and payment | 3 or more | Holds locks and needs recovery |
| **A claim on the key's shard, then the payment** | 2, or 1 if both are one shard | Chosen |

Only the last was built; the others fail a promise or cost more rounds by construction.

## Choice

The claim, `hash(key) -> (fingerprint, executing shard, time)`, is written once and nothing releases or recovers it. The
executing shard writes the result and the entries together, and that alone makes a payment happen once. A key that
starts `{account}` takes that account's slot, so callers can buy the one-round path. [The figures of 0.3.0](figures-of-0.3.0.md)
have both rows.

The [simulation](simulation.md#can-it-fail) shows what goes wrong without each rule.

## What changed on the way

- **Results are keyed by claim time, then hash.** The first layout keyed them like claims and kept the time in the
  value. A result only ever matches one claim, so the time can lead the key. A new payment's miss is then answered by key
  range alone, and results need no filter.
- **A replay goes through the log**, although it writes nothing. Answering it from the leader's state would add a look-up
  on the leader for every new key, to save a log slot for the 2% that are retries. This was reasoned, not measured. The
  price is that under overload a replay is shed with new work, since a shard cannot tell them apart without looking.
- **Wrong guess: nobody would mind `Idempotent-Replayed` on a first answer.** A node resends a frame after a change of
  leader, so a request sent once could be told that it was a replay. The load generator's check refused that, rightly: a
  caller may use the header to decide whether to ship goods. Replicas now remember which calls of recent frames were first.
