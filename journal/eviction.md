# Evicting old history

**Outcome:** a shard's records and their rows leave the nodes an era at a time. A shard never reads the archive. It says what it lacks, and the gateway brings that.

## The problem

Each payment took 60 to 118 B of every replica for ever. A prototype had put a replica at 5.4 TB after five years of 25,000 payments a second on 100 shards, and its copy at 22 hours.
It had also shown that [leaving the store's files in S3](archive.md#what-a-prototype-had-shown) lets one hung read stop unrelated payments.

## How it works

1. The leader logs `Freeze` for the records up to a seal. That lies behind the keys' horizon, the search for overdue payments and `--hot-days`.
   From then on a change to one of those transactions first copies it to the table `THAWED`, so the frozen rows stay alike on every replica.
2. `ThawWatched` copies the era's open holds and slow charges there too, since ticks read them.
3. The leader writes the volume, and audits the records on the way. Another replica reads it back, and compares it with its own rows and sums.
4. `Evict` lists the volume and raises the floor. Each store drops its files when it likes.

A read below the floor throws, on every replica alike, and the shard replies `Archived`. Commands read their subject before they change anything, which an always-on check enforces for the journal.
The gateway then logs a `Thaw` and sends the command again. A query is sent again with the records that it has asked for, and writes nothing.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who reads the archive for a query | The gateway | The plan had a copy of the shard read it on workers of its own. That holds a view while S3 hangs, needs a second path for writes, and loses the follower's confirmation |
| How a command knows that it needs the archive | The read throws | A check in each command would miss the next command that is added. One was added while this was built, and needed nothing |
| Rows that change while a volume is written | Thaw on the first write after the freeze | With one floor, open holds must be thawed in the entry that raises it, however many there are |
| The volume's format | Blocks of transactions with their rows, under a tree of digests | The store's runs have a file for each table, so a look-up would take three times the reads |
| Closing sums for the audit | 19 B for each slot, as the audit's own sketch | A row for each sub-account must go through the log. The price is that only `verify --history` names a wrong account, and that the weights are no longer new in each pass |
| Who writes the volume | The leader | The archivist matters only where replicas' files differ. Volumes are the same everywhere |
| A change of location | Each volume's row has its own, and leaders copy them | Refusing the change has a race with an eviction, which would lose that volume |
| A damaged volume that is written again | It is overwritten | A delete can take effect late, and remove the sound copy |

The closing sums count the end of each hold that had ended when its era was frozen. A capture does not carry its hold's amount, so the audit would otherwise need every hold that was captured across the floor.

## Wrong guesses

- **A shard's round trip was taken to be cheap beside a read of the archive.** A busy account's entries lie in one cached block, and a page still took a round trip for each of up to 64 steps.
  Three of the first 400 seeds timed out on statements of one or two rows a page. The gateway now brings the 256 records before a walk's first step, and before each short one.
- The first seeds let the archive fail during the calm in which every request must be answered. Where requests need the archive, the calm now includes it.

## Checks

The model knows no expiry of keys, so the fault tests set `payledger.evictAfterMillis`, which has history leave within seconds while its keys are retained. Retries, mendings and nearly all reads then meet the archive.
