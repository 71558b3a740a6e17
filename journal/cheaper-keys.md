# Cheaper claims and uses

**Outcome: built, and taken out again in 221866df.** A use was a flag on its claim until the flush, and young runs of claims shared a filter. Together they saved about 4% of a
replayed leader's CPU for batched payments, and 6% for the mix, but showed no gain on real nodes. `EarlyReadsTest` also failed with them: with too little memory for filters,
an entry that had been read on receipt still needed the disk. That was not traced.

## The problem

A replay of one leader on one core took 4.9 µs for a batched payment. Its use took 0.44 of that, flushing and merging its claim 0.40, and asking each run's filter 0.13 or more.

## Options

| Option | Result |
|---|---|
| No row for a use until its claim expires | A prototype that wrote none saved up to 9% batched and about 20% of the mix. That is a bound, since it never wrote them later. Not built: a search would read each run of claims, whose filters need the whole key, and the audit would lose its only other trace of a claim |
| A logged walk that writes uses before claims expire | Not built. It does the same work later, and a scan too |
| **A flag on the claim's entry, and two runs from one sort** | Chosen. Uses are still written, read back and merged |
| Claims and results logged once, with only an index merged | A prototype saved 9% and about 20%. Not built: moves and seals need the rows in slot order |
| **One more filter in memory, for the runs that await their first merge** | Chosen. Older runs keep their own, so it helps a month's ledger less |
| Merging 32 runs at a time behind that filter | Not built. By arithmetic it saves a third of one merge in four, and mostly puts work off |
| Successes by position | A prototype saved 0.3 µs. Not built |

## Measured

Three builds ran at once on one core, three times. These are µs of the thread's CPU for a payment, with flushes, merges and the audit,
over 8 million batched payments or 4 million of the mix. They predate accounts that change in place.

| | Batched | Mix |
|---|---|---|
| Before | 4.53, 4.35, 4.44 | 6.88, 7.07, 7.09 |
| With flags | 4.38, 4.22, 4.37 | 6.68, 6.80, 6.77 |
| With the shared filter too | 4.39, 4.15, 4.30 | 6.52, 6.63, 6.68 |

The filter saves 0.10 to 0.12 µs of naming rows, on the loop, and adds about 0.04 to the flush. With smaller buffers it saved 0.18 of naming.
With those buffers and on separate cores, flags showed no gain for batched payments: 3.93, 4.26 and 4.16 against 3.88, 4.35 and 4.09. Their runs had spent longer merging claims.

**Real nodes showed nothing either way.** Three clusters ran at once on a machine whose cores waited for their host about as long as they ran.
That build also had the prefetch below. These are thousands of payments a second, in alternating runs.

| | Before | After |
|---|---|---|
| Batched, one-core nodes | 57, 62, 105 | 78, 98, 61 |
| Batched, 12 cores | 64, 52, 136 | 73, 110, 58 |
| The mix through the client, 14 cores | 15, 15, 59 | 27, 56, 18 |

## Not kept yet

On full one-core nodes a flush of accounts runs late, and a profile put 4% of all CPU in following the undo log for it. Asking the new filter about each row took 1% more.
The commit "Let a late flush load its old rows together" does both in windows. The replay flushes at once and cannot show that, so it was taken out unmeasured.
