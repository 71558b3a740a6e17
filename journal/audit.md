# Checking the books at the cost of new entries

## Problem

The existing project re-sums every account, which extrapolates to over three hours at 60 million. The audit must stay
seconds behind, cost the same at any size, and find a change made on a stopped node. It runs beside every benchmark, so
its cost comes straight out of the main number.

## Balances of new entries

The journal is cheap to follow: reading, decoding, summing and hashing take 0.3-0.6 µs a record. Showing that a stored
balance equals its entries is the cost, since it needs the account's earlier balance from somewhere.

| where the earlier balance comes from | why not |
|---|---|
| The audit's own table of balances | A second store as large as the first, with its own recovery. Not built. |
| No earlier balance: a running sketch, and a rolling scan of all rows | Each account is reached only once a cycle: about 20 minutes at 60 million. It became the scrub. |
| A view of the store pinned at the interval's start | Built first (b4f434e). Its cost grows with the accounts, as below. |
| **The row that the store gave the shard a moment ago, with the pinned view to settle any mismatch** | Chosen (35bd799). |

Audit CPU on the leader for each payment, with one shard and no network in one process (thread CPU time, a busy machine,
one run each, 8,000 payments a round). Six such shards hold 1 million or 60 million accounts.

| accounts on the shard | pinned view | row just read |
|---|---|---|
| 170,000 | 3.9 µs | 3.7 µs |
| 10,000,000 | 10.6 µs | 2.2 µs |

Only the leader does this. It looks for faults in the posting code, which is deterministic, so three replicas would find
the same thing at three times the price. Damage to one replica is the scrub's job.

At 450,000 payments/s the audit was 9% of the server, and its tallies were most of what the collector copied. So an interval now
keeps one weighted sum, as the scrub does: replaced rows, plus entries, less the rows at its end. Tallies are made only when that is
not zero, to name the account (e135c74). Followers stopped decoding entries, and check only their chain (073e148): equal chains mean
that they hold the records that the leader summed. Together these took the audit to 5%. Comparing each write with the row that it
replaced would be cheaper still, but would never look at what the store holds afterwards. It was not built.

## Everything, in bounded memory

A map of 60 million sums does not fit a 4 GiB node, and walking each account's entries reads the journal at random. So a
pass adds each entry, times a random weight for its account, to one of 16,384 sums, and subtracts the rows. Both reads
are sequential and the sums take 256 KB. Only a slot that fails is read again, exactly, to name the account. The sums are
128 bits wide, because with 64 a balance that had wrapped round would pass. The sketch is linear, so the pass can change
views between steps and pins nothing for long.

For keys, collecting every result on one node and sorting would not scale. Comparing sketches of claims and results fails
whenever a claim was left unfinished, which overload does all the time. So each claim is sent to the shard that it names
and strikes off one transaction, and what is left over was paid without a key.

## Wrong guesses

- The pinned view's row "must be in cache, as the shard has just read it". The store caches what is written, not what is
  read. It looked fine at 1 million accounts, and cost 1.7 times as much on a cluster with 60 million.
- Four-second intervals should have cut the cost by a third, by sharing reads among entries. They cut it by 7-12%: the
  larger table of tallies misses the processor's cache. Intervals are two seconds.
- Checking every stored past balance (07d8511) looked like one more scan. Each walks 32 entries spread over the journal,
  and a pass over 3.5 million records went from 2.5 s to 26 s. Sampling brought it to 4.1 s.
- Comparing seals was meant to find an altered record. One that is altered without its chain leaves every seal equal on
  all replicas. So a broken stretch of the chain is also compared with a peer, record by record.
- Half of the cores seemed a fair limit for `verify`. On a machine with four times as much work as cores, it tipped a
  cluster of 30 million accounts into overload twice, with waits of 30-60 s. Now it rests when it has had to wait. On
  that machine it takes twice as long (32 s against 17 s at 3 million accounts); the gain to payments is not yet measured.
