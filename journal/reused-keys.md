# A key that has been used before names no payment

## The problem

Release 0.5.0 refused a refund by a reused key, but believed a success, and a charge whose age and amount fitted the key's new payment. Those were guesses, and each patch left a neighbour:
[downtime](bugs/downtime-makes-old-charge-look-young.md) made an old charge look young, and so did [an intent's late success](bugs/late-intent-hides-charges-age.md).

From version 6, times and amounts can only veto a match. So every notice by key must know whether the key has an ended use, where only the rare ones had to.

## Options

The uses are stored by period, of a key's life each, and have no filter. So a search looks at one block for each past period.

| Option | Result |
|---|---|
| Fetch the charge, and go on judging by age | It needs `api_key`, and is still a guess |
| Search at every notice | This is what version 5 does for a refund, at the cost shown below. Healing repeats every notice |
| Search when the key is claimed | Every payment would pay, even if its notices name the id |
| **Search at the first notice by key, and keep the finding while the key lasts** | Chosen. A ledger in which no key can have expired never searches |
| A filter over the uses | Not built. By arithmetic, 16 bits for each key would stay in memory for good, where a key that has expired now takes under 2 bits |

`EarlierUsesTest` counts the rows that are read: none on a young ledger, none for an id, and one search for all of a payment's notices.
A finding is not carried with a slot, and is outdated when a move or a backfill brings uses from before version 5. The next notice then searches again.

The bare simulation sends a success, refunds and a fitting charge under each reused key. With version 5's rule for charges put back, 3 of 20 seeds failed.

## What it costs

[`KeySearch.java`](trials/key-search/KeySearch.java) drives one real shard, store and gateway on one thread, with no consensus or network, and checks every answer and the final balance.
The figures are microseconds of that thread's CPU for a notice: the median and range of nine rounds of 10,000, from three runs that alternated the two versions' rules in one build.
The three cores were shared with other work. All blocks were in memory, so a ledger that outgrows it also reads the disk once for each period.

| Ledger | Earlier payments | Version | Success by id | Success by key | Then a refund by key |
|---|---|---|---|---|---|
| Young | 10,000 | 5 | 2.8 (1.9-3.4) | 14 (13-17) | 47 (34-60) |
| | | 6 | 2.9 (2.2-3.6) | 13 (11-23) | 43 (36-57) |
| Young | 3.9 million | 5 | 1.8 (1.6-2.0) | 6.5 (5.7-7.8) | 25 (20-30) |
| | | 6 | 1.6 (1.2-2.0) | 6.2 (5.3-7.8) | 25 (20-28) |
| 1 period old | 20,000 | 5 | 2.7 (2.4-3.2) | 13 (11-15) | 82 (73-95) |
| | | 6 | 2.6 (1.7-3.0) | **48** (39-59) | 43 (26-56) |
| 12 periods old | 130,000 | 5 | 2.2 (1.3-2.5) | 8.2 (5.3-18) | 353 (334-369) |
| | | 6 | 1.7 (1.2-2.7) | **335** (329-348) | 23 (12-29) |
| 12 periods old | 3.9 million | 5 | 1.5 (1.3-2.2) | 5.7 (4.9-8.3) | 463 (437-480) |
| | | 6 | 1.7 (1.2-2.1) | **444** (419-473) | 21 (14-26) |

A search takes 27 to 37 µs for each period, and size matters little. Notices by id and young ledgers pay nothing, and later notices of a key are cheaper than they were.

That is far more than a few reads from memory should take. A profile shows why: a block of 8 KiB holds hundreds of these short rows, and is scanned from its start.
That is done once to fetch it and once more to apply the notice. In a node the second is on the shard's own thread, so by arithmetic a shard that is a year old takes about 5,000 first notices by key a second.
Keeping the first scan's answer, or searching within a block, would lift that. Neither was tried.
The uses of past periods have since been [sealed](sealed-keys.md#measured), which replaced the scans by one read.

The rule also took 168 lines, and a row for each key that a notice names, which expires with the key. Whoever reuses keys must name payments by id.

## The rules as built

The ledger searches for earlier uses at the first fact that names a key, and keeps the answer for as long as that key is retained. It never searches for a fact that names an id, or
before it is old enough for a key to have expired. A search is one read and [some CPU for each month of the ledger's age](sealed-keys.md#measured), so naming payments by id is cheaper.

Times and amounts never choose a payment, but they can rule one out. Once a ledger is that old by the calendar, a fact that names any key is also `unmatched` in each of these cases:

- Its `timestamp`, or its place in the list that [healing](../docs/operating/healing.md) reads, is more than a day before the payment.
- It is in the ledger's own format, and its amount is more than the whole payment. This test begins only once the payment's shard has run for that long.
- Its charge was made more than a day before the payment, and neither authorised nor captured the payment's amount.
- Its charge was made more than half a key's life before the payment, which is 16 days by default.

For a capture, a charge is compared with the hold. These spans leave out the downtime of the payment's shard, and the time before the ledger began, since either may be a wrong date.

Uses from before cluster version 5 are [found after the upgrade](../docs/operating/upgrading.md#the-backfill), and a fact that names a key gets 503 until then. **A use from before 0.4.0 that had expired by then has left no trace**, so only these four tests guard it.
A new refund or dispute in the ledger's own format would pass them, so from version 7 [such a ledger lists it](bugs/fact-goes-to-reused-key.md).
