# Who may do what, and who did

**Problem.** In a trial of adopting the ledger, a payout service needed a `read-write` key. With it, the service made a
million dollars and unblocked a merchant, and no record said which key had. The hash chain also proved nothing to an
auditor, since whoever can write the disks can write the chain.

All of the following starts at cluster version 8. Only the cost of the actor was measured. The other options were
compared by reasoning.

## How the actor travels

| Option | Bytes in the log | Why not, or why |
|---|---|---|
| In the order | 14 | It would be in the fingerprint, so another key's retry would be refused as a reuse. |
| A command that sets the actor for the rest of its frame | 9 for each change of key | It is the smallest. But a gateway takes single commands out of a frame to send again, and a rehearsal builds frames from single commands. Each would have to carry the state along. |
| A command that wraps another | 9 | Every reader of the log that matches on `ClaimKey` or `Execute` would have to unwrap it, and one that forgot would fail silently. The check of a forced replica's tail is such a reader. |
| **An addition to the command** | 14, only on the step that executes | It is the codec's usual way, and no reader can miss the command. |

The block of additions has a constant head, so `Encoder.writeFixedAddition` and `Decoder.readFixedAddition` handle it in
place, and a payment's path makes no new object. `FlatMessagesTest` holds those bytes to the generated codec's.

## How it is stored

The first plan was a third short form. A full record starts with its time as a varint, and only the first bytes 0 and 1
can never be one, so there was no third byte to take. A short payment instead complements its time, and the actor's 8
bytes follow. Every test for "is this a short payment" stays as it was. The actor sits beside the currency, among the bytes
that seldom change, so it should compress well, but that was not measured. A full record gains the usual 14-byte block.

A short number for each key would save 6 bytes. It needs a counter, which a restore takes back, so two keys could get one
number. The first 8 bytes of the key's hash are already its id.

One order can write several records: it may expire holds, repay a debt, or apply notifications that waited for it.
`Cause.isAskedFor` gives the actor only to what the caller asked for, so that nobody is blamed for the processor's word.

## Its cost

The commits before and after took turns five times on 32 AMD EPYC cores:

```sh
payledger bench --client --rate 150000 --warm-up 20 --seconds 15 --customers 200000 --merchants 5000
```

| Servers' CPU for a payment, µs | 1 | 2 | 3 | 4 | 5 | Median |
|---|---|---|---|---|---|---|
| Before, 3b23958e | 90.2 | 71.3 | 78.4 | 78.5 | 74.6 | 78.4 |
| After, b5196919 | 77.4 | 72.0 | 83.2 | 78.1 | 74.4 | 77.4 |

The host was crowded in the first three rounds, in which both commits fell behind the rate. In the last two both held it, and
differed by half a percent. So no cost shows, but the spread is wider than the 2% that was allowed.

## Finalizing

A leader refused a frame that needed a version which it had not heard of yet, and the caller got 429. That was rare while
only new features needed the version. Now every payment does, from the moment that its gateway hears of it. So the
leader answers as if it did not lead, and the gateway sends the frame again within 25 ms.

## The administrative log

An entry is a journal record, so replication, backups, the archive and the chain need nothing new. It is found through the
index that references use. The command that makes the change writes it, and only if it changes something, so a retry or
a frame that is delivered twice adds none. Writing the entry as a second command would lose it in a crash between the two.
A backup, a leap of time and the end of resending span shards and have no such command, so they are logged first.

The plan had the feed show these records to everyone. A client that was generated from 0.7.0's OpenAPI file has a closed
list of types, and the first nightly backup would have put an unknown one in its feed. It would also have shown any
reader what the log shows only to an admin. So the feed leaves them out unless an admin asks. The shard does that, and
not the API, because an empty page tells a reader that it has caught up.

A backup now writes a record. One test moved a running cluster's old history aside and back, and found that the folder had been made
again for that record's volume.

## Scopes

Scopes only add to a lesser role, so a key that lost them could do less, and never more. `WriteRights` decides from the
request alone. Asking the shard, as for a limit by account, would need the refusal to be either recorded or ordered
against retries. Keys that expire were left out, since access would then depend on clocks.

## Heads

`verify` already recomputes every chain and compares it with each seal. So `--against` only has to read the seal at each
kept position. It does that after the verification: a seal that is still on the nodes then cannot have left them
unchecked meanwhile. `VerifyTest` changes a transfer's actor and the chain on all three replicas. Plain `verify` passes,
and `--against` fails.
