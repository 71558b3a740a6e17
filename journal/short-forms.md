# Short forms, and the rest of the mix

## Problem

A payment was flat, but a success notice allocated 690 B and read two things from the store, a balance read allocated 900 B, and a look-up
was decoded and encoded again. The journal kept 47 B for a payment and its notice, where 0.3.0 kept 29. On three one-core nodes that took batched
payments flat out, applying was a third of the CPU, about half of it outside the store.

## How it was measured

`ShardBenchmark` with its thin store, as in [the first step](flat-shard.md). Separate runs of one build took from 2.3 to 4.6 µs even on
machines of their own. So builds took turns in one JVM, five frames at a time, with a node's compiler options, and each figure is the median of 100
turns on a busy 32-core EPYC. Only figures in one table can be compared. They are a leader's, with the check before logging and the replies.

| ns a call, in frames of 1,000 | payment | second step | success | balance |
|---|---|---|---|---|
| Before (7cbe920) | 2,520 | 2,537 | 665, 691 B | 998, 929 B |
| Short records, pending payments, flat notices and reads (e178764) | 2,272 | 2,266 | 297, 1 B | 707, 33 B |
| One-byte numbers read in line, zeros passed over (f35892e) | 2,068 | 2,091 | 303 | 627 |
| Fetching more ahead | 2,063 | 2,089 | 287 | 619 |

| another sitting | payment | second step | success | balance |
|---|---|---|---|---|
| Before | 2,259 | 2,232 | 533 | 871 |
| Fetching more ahead | 2,004 | 1,998 | 244 | 599 |
| Account rows with fixed places, slots hashed by words (259ab8e) | 1,646 | 1,648 | 228 | 493 |

An entry of one payment fell from 4,833 to 3,976 ns before that last step, and one of a notice from 2,304 to 1,637. About 1 µs of each is the
reading of the clock. Opening an account fell from 1,221 to 774 ns, and from 1,000 to 641 B: it still decodes its command into records.
With the real store, a payment took 1.4, 1.9 and 2.5 µs on three one-core machines. **The aim of 1 µs is still missed.**

## The journal

| option | outcome |
|---|---|
| A success names its payment by position alone | Chosen. The payment's key prefix was eight random bytes that no compressor finds 25,000 records back. Showing a success now reads its payment's record too |
| A payment is its order's bytes, with three links | Chosen. The currency, the fee account and the merchant's amount are no longer written, hashed or compressed |
| Drop the key's prefix from the payment too | No: it is how [a lost id](lost-ids.md) finds its replacement |
| One row of states for 32 positions | Not built. A look-up would need two rows, and the states take no less disk |

Four million payments with their notices took 29.6 B each. Their notices came in order, which is the best case. With UUID account ids and
two labels they took 85 B.

A success needs to know only that its id is a payment's, and that nothing has happened to it. Each replica keeps that for its last 262,144
positions, in 4 MB. It is a cache, and `ShortFormsTest` runs a replica that has it beside one that restarts for every entry.

A look-up of a refunded payment scanned for its refunds, and one scan sends a whole frame of reads to a worker. Its latest records name them, so they are
now read singly, and counted against the total. The other way, letting short scans of a resident table run on the loop, was built and taken out before
it was timed: the first row of such a scan costs a pass over all of the table's keys.

## Not waiting for the disk

With nothing in memory when an entry begins, `PrefetchTest` had 75 reads that were not fetched first, and now has none.

| what led to them | now |
|---|---|
| A debt | The replica keeps its debtors in memory, and names `owed:` for any account in a debtor's slot |
| Expired holds | While any hold is open, the payer's row is looked at. If it has holds and may lack funds, their release is rehearsed |
| Parked notices | The order is rehearsed if its key has any |
| Matters for an operator | Their keys are hashes of their words. If that table is not resident, every notice but a plain success is rehearsed |

That held for its 20 seeds, until the workload changed. 400 seeds then found 8 reads where one command of an entry led another, as by parking a notice for the
next. An entry of up to 4 KB is now rehearsed whole, if at all, and those 400 have none. A larger one can still have such a read.

With `-Dsimulation.noColdReads`, 3 of 40 whole-node seeds failed before that, and 1 of 80 others after. Each read a claim, a result or a state. The likely cause,
which was not confirmed, is a flush between naming and reading. The first of these tables says that all this costs a plain payment nothing.

## What gained little or nothing

- **Fewer loaded accounts.** With the real store on three machines, 128 or 32 in place of 512 changed a one-step payment by -5 to +4%, and a second step by
  0 to -8%. 8 was no better. It is now 64, for the smaller footprint.
- **Copying the unchanged start of an account's row, and passing over its zeros.** These were part of the 200 ns above. Fixed places replaced them and gained 350 more.
- **Parsing an entry once, for naming and applying.** Not built: a parse is about 60 ns, and the parsed commands would need the cache's room too.

## Wrong guesses

- That notices and reads were slow for their garbage. With the real store, removing all of it gained about a fifth; the rest is the store's memory.
- That seventeen short numbers in a row were cheap. A node's compiler is told to inline little, so each was a call. With the default limits the same code was 3-12% faster on the one steady machine.
- That a whole node would show these gains. Its rate varies by more within one run. There a payment costs more than twice what it does alone, for a reason that was not found.
