# A sole source checks its rows

## The problem

A leader's answers are [confirmed by a replica of another origin](replica-digests.md). After a forced quorum there is none, and neither is there once both followers have copied the leader.
A wrong row then reached callers. Worse, the copies matched their source in the next comparison, counted in their own right from then on, and confirmed that row for good.

## Options

| Option | Outcome |
|---|---|
| The digests in the log | They are hashes of what was written, and say nothing of what the store still holds |
| Rebuild the rows from the archive | Its snapshots are a replica's own files, so they may have the fault, and a cluster need not have one. It stays the operator's remedy |
| A running hash of all live rows | It would cover every table. But each write would have to read the row that it replaces, and it could not say which row is wrong |
| Stop the shard on any finding | One wrong row would stop every account, and one false finding the ledger |
| Mend the row from the journal | A payment's state has parts that no record holds, and the audit would then share logic with the code that posts |
| **Run the audit's pass, and refuse only the frames that read a row which it names** | Chosen |

The pass samples nothing. While it has found anything, each entry and each read is [rehearsed on the very state that it runs on](bugs/rehearsal-passes-during-a-mending.md), and a shard that may have used the row already stops. A scan that passes the place of a missing row is refused too.
Nothing is stored: a new leader or a restarted one checks again. A copy that has only matched the others stays a copy until its own pass is clean.

## Waiting for it

Since 0.8.0 a replica with [a standing proof](a-standing-proof.md) does not wait for the pass. The rest of this section holds for one without.

Release 0.6.0 let answers wait for 1 s, or 20 s after a forced quorum, so a large shard served unchecked. They now wait for the whole check.

- A follower that cannot read and one of another release used to abstain in the same words. They now differ, so a rolling upgrade never waits.
- What is logged is applied for good, even if its answer is withheld. So a leader that is new, or awaits its check, first has an empty entry confirmed. That also tells it when a second source is back.
- Before a leader first stands alone it waits for every follower's call to end, so a slow replica does not start a check.
- After a forced quorum, a copy is offered the lead only once it has checked its own rows.

## Keys

| Option | Outcome |
|---|---|
| Look up each record's key | Not built. A record has only a prefix of its key, so each would be a scan of every file of claims |
| A bit for each position that a result names | It would miss a row under the wrong key |
| **A sum of positions and keys for each 1,024 records, from which one scan of the results subtracts** | Chosen. Pages that do not come to zero are compared exactly |
| **Each use of a key must have its claim** | Chosen too, for keys that were refused or paid on another shard. A use tells only its period, so this covers the present period, which is half of the retained keys on average, and none where keys never expire |
| Ask every other shard for the claims that its results imply | Not built. The shard would be down for a walk over the whole ledger's keys, and sole sources would wait for each other |

Our first check of uses took a slot to be whole unless a move had noted that it was arriving. Two of 240 seeds showed false findings, since claims and uses arrive before that note. It now covers only the slots that the shard owns.

## What is left

- **A row that goes wrong after the pass.** The journal still tells, but only when it is read from that row's first record on, which no answer can wait for. The scrub finds it, and its finding starts the pass again.
- **What another shard's journal holds:** the rest of those keys, a sub-account's rights, and the definition of an account that has moved here. Accounts from before 0.6.0 have no record of theirs.
- **A payment's totals, the bodies of keys and the indexes.** The journal implies them, but only through the code that posts, so they are not checked. A payment's row that is older than its latest record is found.
- **A damaged file** ends the wait, since the check could never end, and one bad block would stop the last replica for good.

## Fingerprints of the rows: built, and dropped

To catch a row that goes wrong after the pass, [a trial](trials/wrong-answers/row-prints.patch) kept a fingerprint of every account, state, claim and result, from the pass's end on.
Each frame was rehearsed, and refused if a row that it read differed. These results are from the simulation, one run each.

| Case | Result |
|---|---|
| The row goes wrong, and then the request comes | 503. `aSoleSourceDoesNotActOnARowThatGoesWrongAfterItsCheck` passed |
| It goes wrong 0.1 to 2 ms after the request was sent | The second reversal was applied in all five runs, since the rehearsal had passed and the entry could not be taken back |
| 400 payments from one account, with no wrong row | 15 frames were refused, since a rehearsal's view is older than the fingerprints. The gateway's retries hid that |

So it narrows the hole and cannot close it. No check on one machine can, since a row may go wrong between its last check and its use. It also needs memory for every row, which is at least 8 GB for a billion keys,
and runs every request twice, on a node that has just lost its peers. Scans and the shard's own cache of payments were not covered. We judged that the likelier harm was to stop a shard's last copy.

Release 0.9.0 [keeps a checksum in each row](a-checksum-for-each-row.md) instead.

## Cost

Nothing while a second source answers. A real survivor with 4.3 million payments took 15 s over its pass, in one run on a machine with twice as much work as cores. Every seed of the simulation demands that the pass finds nothing.

With the keys, a shard of 400,000 payments took 1.0 s, in one run. No large shard has been timed, and one of a billion payments would be down for about 40 minutes at that rate.
