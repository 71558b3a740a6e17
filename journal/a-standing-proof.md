# A sole source that does not wait for its history

## The problem

[A sole source](a-sole-source.md) checked every row against its journal before it answered. A study of 0.7.0 timed that at 315 s after a second death and 272 s after a forced quorum, with
50 million payments, in single runs. A planned shard holds 8 billion. Two more causes turned up:

- `RunningBalances` held about 3 million accounts in a heap of 1 GB, and every entry of the rest cost a random read. The study extrapolated that to 11 days.
- The mending after a forced quorum read every retained claim, 1,000 to a page. We saw that only once the check was short: 43 s were left at 20 million payments.

## What the check is for

It stands in for a second replica. A second replica confirms each write as it is made, by the digest, and then shows whether the leader's store still holds that. It never finds a fault that
both share. So the old rows were right when they were written, and the only open question is whether the store has kept them: through a memtable, a flush, each merge and each copy.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Serve at once, on the last hourly comparison or scrub | A row may have gone wrong since. That had been rejected before |
| Check each row against the journal when it is read | Nothing leads from a lost reversal or an outdated balance to the record that contradicts it |
| Keep the pass's sums at a position, and check later records and rows | It cannot see an old row that has changed, unless the store says which have. Each table, move and mending would need a rule for which changes a record explains |
| Record which files a pass has covered | A merge replaces them, and a death after a large merge would wait for its whole output |
| A hash of all live rows | Each write would have to read the row that it replaces from disk |
| **Conserve the sum of the writes' hashes through each memtable, flush and merge** | Chosen. It knows no table's format, covers all tables, and needs no background pass for a store that began empty |

## Choices within it

- **The hash is the digest's,** made by the shard and passed down with the row. A write that does not come from the shard has none, and so does not add up.
- **A run is read back before it is used,** through its index, and for all but claims through its filter. So no file is ever unproved, and no list of files is kept. A merge takes its inputs' sums from their own read-backs, and hashes only the rows that it drops.
- **The proof is one bit, in the manifest's name.** A field would have needed a new format and a cluster version, and a file of its own would have had to be taught to copies, the archive and its pruning. The name holds a hash of the manifest.
- **Memory is checked when the replica comes to stand alone,** and at each checkpoint while it does. At other checkpoints a wrong row in memory can have done no harm unseen, since a follower made the same writes.
  We estimated a check at every checkpoint at 2 µs a payment with 10 million accounts.
- **The full check still runs,** behind the payments, and what it finds is refused as before. Any evidence against the rows ends the proof, and the shard then waits as it used to.
- **What a check in the background finds counts only once the replica stands alone.** Otherwise an upgrade would make all three replicas refuse an account that they had served until then.

## The mending

The search is for claims that were made after a time. Our first idea was to find them through the end of the journal, but refunds, voids and reversals bear no prefix of their key. Instead the store passes over the runs
that are older than that time. Followers confirm these reads and have other runs, so a page counts only the claims that match, and covers so few slots that it is short even if no run is passed over.
Keys that share a tag could still make one too long, so a page that fails is followed by ever more of the old kind.

The walk over the accounts decoded 500 to a page. It now passes over up to 50,000 plain homes by two of their bytes.

## Balances

`RunningBalances` takes as many accounts as fit, in the order of their keys, and the journal is read again in order for each further range. That is three readings for 7.5 million accounts in a heap of 1 GB.
`verify` and the thorough scrub share it. A test counts the reads that go backwards; the gain was not timed by itself.

## Results

`CUSTOMERS=7500000 tools/drills/sole-source.sh` ran one shard on three nodes, each with one core and a heap of 1 GB. These are single runs on a shared machine, mostly with tests on the same cores.

| Seconds without a payment | 0.7.0, 2 million payments | 0.7.0, 20 million | Now, 2 million | Now, 20 million |
|---|---|---|---|---|
| A second death beside a new copy | 29 | 110 | 1.1 | 4.5 |
| A forced quorum, from the start of the command | 46 | 124 | 15 | 23 |

The 4.5 s came before the check of memory fetched its index ahead, after which that check took 2.5 s on the same data. The forced quorum then took 57 s, with the proof but the old mending. The 23 s are of
another replica of that cluster, forced by the same steps outside the drill: 9 s until the order was obeyed, 6 s to open the store again and replay its log, 2.5 s for the memory, and 5 s of mending. So **a forced quorum misses its goal of 10 s.**
We did not run 200 million payments.

For the cost, three one-core nodes with three shards took batches of payments flat out for 30 s, on an idle machine, alternating three times. They made 62,800-69,600 a second before (median 65,800), and 62,800-65,600
after (median 64,000). The ranges overlap, so a cost of about 3% is neither shown nor ruled out. The p99 was 828-979 ms before and 954-1,155 ms after.

A rolling upgrade from 0.7.0 with 150,000 payments left all three replicas without a proof. They had one 20 s later, and a replica that was then killed still had it.

## What is left

- A replica from 0.7.0, or one that was rebuilt from a backup or the archive, has no proof until one full check has ended in the background, and a restart begins that again. At 8 billion payments that takes days.
- Three faults that the full check found before the first answer are now found behind it: a row that every replica wrote wrongly, a file that was rewritten in place with valid checksums, and a run that the store dropped from its list too soon.
- The check of memory and the walk over the accounts grow with the accounts. So did the reopening of the store when an order is obeyed, [until that was left out](a-quicker-forced-quorum.md).
- With several shards, the mending also reads the others' results since the loss, which grows with the outage, and mends each sub-account. Neither was timed.
- A merge now reads its output once, which for a large one is a third transfer from disk. The benchmark's files all fitted in the page cache.
