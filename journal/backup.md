# Backups

## The problem

A restored ledger must replay old keys and let every account spend what it has. Shards copied at different moments give
neither. A result without its claim lets the key be claimed again and paid twice. Rights received but never given are money
from nowhere.

## Options

None of the losers was built; each fails on an argument.

| | why not |
|---|---|
| Export the journal as of a time, and replay it | Claims, recorded refusals, rights and spans are not in the journal. |
| Pause all shards and checkpoint them | The slowest of hundreds of shards stalls every payment. |
| Each shard's last checkpoint, plus its log up to a time | The log must be kept and read by the backup, and a restore must run the shard. |
| **Each replica links its files just before its clock passes one time** | Chosen. |

Frames already carry their sender's clock, so the cut is causally closed with no new message. It costs one flush on one
replica of each shard.

## What we got wrong first

**The cut cannot wait for the end of a log entry.** One entry may hold a frame stamped before the time and one after. Cutting
before the entry drops effects whose replies, stamped earlier, other shards have acted on; cutting after it keeps effects whose
causes they lack. So the shard cuts between frames, and the store can export without making a checkpoint of its own.

**Any failed call moved to another replica.** File names belong to a replica, so that copies the shard afresh. The first test,
on a busy machine, started again for a reason that we did not record, and copied a third more than the backup held. A 503 or a dropped connection is now retried on the same node first.

**The slot map is read before the cut, not after.** A map that is behind only makes the restored cluster repeat moves, which is
safe. One that is ahead would call moves finished that the shards never made.

## Checks

Three local nodes, on a machine that was busy with other work; one run each.

- A backup over TLS while 2 shards grew to 5, restored to a new cluster: all 304,003 balances equal the old cluster's as of the
  backup's time, the moves finished, and `verify` passed.
- 623 MB (a million accounts and 5 million payments) took 8.7 s to back up, and 4.4 s to restore before the nodes' first start.
  A second backup, with no new payments, copied 17 KB in 4.7 s.
