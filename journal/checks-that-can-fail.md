# Checks that can fail

## The problem

A stress test of 0.3.0 damaged a ledger in ways that `verify` called correct.

- One replica's rows were rewritten with valid checksums: an account's kind, "reversed", "captured". As leader it allowed a
  second reversal. The audit compared journals only, and checked only the five sums in an account's row.
- The newest journal file was damaged on all three running replicas. The audit read that journal through the store, which
  still had its rows in memory.
- After 40 days off, keys still replayed, but `verify` chose keys by the calendar and checked none.
- A read-only key gave exit code 1, which means wrong books, and a finding stayed in `status` after its replica was rebuilt.

## Comparing replicas' rows

| option | for | against |
|---|---|---|
| A running hash of all rows, kept by the code that writes them | No scan | It hashes what was written, not what is stored, so it misses exactly this fault. It also costs every payment |
| Compare any two views, and recheck what differs | No coordination | A busy merchant's row never agrees twice, so the rows that matter most are never checked |
| One view of each replica at one log index, for the whole scan | Simple | It pins memtables and merged files for as long as a scan of a month of keys takes |
| **Short steps, each at one ledger time** | Exact; nothing is pinned for long; nothing on a payment's path | Each step waits for its time, up to a second on an idle shard |

Backups already had the tool: a shard can run an action at the last moment before its clock passes a time, and that state is
the same on every replica. A step asks each replica for a view there, and compares hashes of 20,000 rows at a time. Only a
range that differs is listed row by row, and a replica is blamed if no majority shares its row. The comparison knows no row's
meaning, so new kinds of row are covered without a change. The exception is expiry: replicas drop old claims and results when
they like, so rows behind the key horizon are left out.

**What failed.** A shard had room for one such request, and a later one displaced it. Backups got away with that by asking
again every 100 ms. The first run of `BackupTest` showed `verify` losing its request to the background comparison and
waiting 10 s. A shard now keeps a request for each time. I landed a second fault of that kind: an idle shard gives every
comparer the same clock, so two of them chose the same time, and one released the other's views. `verify` then said "could
not check" on healthy clusters, in 3 of the fault test's 14 scenarios. Times now have a random part, and a step that any
replica fails, as during an election, is taken again.

Comparing cannot help one replica, or three that share a fault. So the scrub also checks reversals, captures, voids and
refunds against the states table in both directions, and the kinds of a payment's accounts. It does not work out a payment's
money from its facts again. Nothing checks those, or credit limits, on a cluster of one node.

## Reading the files

Reading every row through a view with the caches switched off would still miss filters and indexes, runs that only the last
checkpoint needs, the manifest, and a deleted file whose handle is open. So the check takes the list of files, opens each
afresh and tests every checksum, without decoding rows. It pins nothing: if a file fails, it asks whether the store still
needs it.

It does not bypass the kernel's page cache. Direct I/O is refused by some file systems, and would need a second path
beside it. Rot under a cached page is found by a later scrub, once the page has left.

A failed checksum stops its replica, as before. With the same journal file damaged on all three nodes of a real cluster,
`verify` named the three files and exited 1, and the shard had no leader from then on and not only after the next restart.

## What it costs

One run, on three nodes of three cores each, on a 32-core machine with a load average of about 45 from other work. Under the
standard mix at 8,000 payments/s, `verify` read 679,000 records, 306,000 sub-accounts and 189,000 keys in 5.9 s and found
nothing; afterwards, idle, it read 936,000 records in 4.0 s. 0.3.0 was not run beside it, so the added cost is not known.

## Which keys are retained

A transaction is at most one window later than its claim, and a claim is kept until its shard's horizon passes it. So every
transaction later than the latest horizon plus a window must have a claim. The horizon already leaves out the time that a
shard was off.

## Clearing findings

A finding goes when a complete check that began after its last report does not repeat it. Two traps came up while writing
that. The list of 25 findings of a kind used to ignore newcomers, so a check could find 25 new faults, clear 25 old ones and
look clean; the oldest now makes room. And a sampled check could clear what it had not looked at, so nothing is sampled
while a finding of its kind stands.
