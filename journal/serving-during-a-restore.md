# Serving during a restore

## The problem

A restore fetched and checked every file before it served. A study of 0.7.0 timed that at 17 s for 0.5 GB and 55 s for 4 GB, and extrapolated six hours for a planned shard of 2 TB.
The goal was a first payment within 60 s at any size.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Fetch the keys first, and only the journal behind | Keys are about half of a payment's bytes, so the wait would still be hours |
| Fetch a whole file when a request needs it | One retry, or one false hit in a filter, would wait for a file of many gigabytes, and so would each follower |
| A sparse file, filled as it is read | Checkpoints, copies, backups and the archive all read files raw, and would take a hole for damage |
| **A stub in the file's place, with its filter, its index and its location** | Chosen. Checkpoints and copies carry a stub as they do any file, so consensus did not change. A read fetches one block, and checks it as usual |

## Choices within it

- **A failed read is no damage.** The existing path for a failing disk ends in a rebuild from a peer, which has the same stub. Instead the leader refuses the frame, and a follower waits.
- **Reads fail at once during an outage,** until the background fetch gets through. Otherwise each retry of one old key would hold the log up for a timeout.
- **Keys come first if their filters do not fit in memory.** The summary that replaces the filters is made from the keys, and without it a new key costs a read for each of up to 64 runs.
- **No checkpoint with a stub enters the archive or a backup,** since it would depend on a location that nobody keeps.

## Why it is off by default

It was on at first. Then 2 of 200 seeds of the simulation of losses failed, 17069 and 17199. In each, a bit had flipped in a file of the latest checkpoint. A restore that checks everything first
falls back to an earlier checkpoint, and loses nothing. One that serves early has taken payments by the time that it finds the damage. Requests for that block then wait for ever, and the shard can
never be archived. No answer was wrong, but that is a weaker promise, so it needs `--serve-early`.

It could be the default if a node could make the lost rows again, from the earlier checkpoint and the log, and put them in the damaged run's place. Runs are each replica's own work, so
the same file cannot be made twice. That was not built.

## Results

`tools/drills/first-payment.sh` restored one shard from a directory to three one-core nodes, three times each way in turn. The time runs from the start of the command. Other drills shared
the disk, most heavily during the small runs, and the source was in the page cache, which favours the default.

| Seconds to the first payment | 1 million payments, 94 MB | 20 million, 1,643 MB |
|---|---|---|
| By default | 20.0-26.8 | 24.7-30.0 |
| With `--serve-early` | 21.8-25.9, with nothing left to fetch | 12.4-16.9, with 1,118-1,483 MB left |

In each early run at the large size, a node was then killed, and 50 of the oldest keys replayed while over 900 MB were still at the source. Everything had arrived after 24 to 33 s. No bucket was timed.

## What still grows

So the goal is met at these sizes, and not at any size. These figures are arithmetic.

- The filters and indexes come first. They are about 1% of the files.
- A node of 4 GiB fetches the keys first from about 500 million of them on. A planned shard has 8 billion, which are some 400 GB. The archive would have to hold the summaries.
- Up to an hour of log is replayed first, which at the planned rate is 11 million payments.
- The command reads all history that had left the nodes.

## Withdrawn in 0.9.0

The option could not be made as safe as a plain restore, so it is gone. Independent testers (models) found three bugs in it, beside the two that were known.

| Fault | What a fix would have needed |
|---|---|
| A damaged file is found after payments have resumed, and the shard can never be archived | Making a run's rows again from an earlier checkpoint, while the shard serves |
| A logged request needs a file whose source is down, and the whole shard waits | Logging each fetched row with its entry, in a new format |
| Ten retries of old keys stopped new payments for 22 to 31 s while the source hung | A cache of remote blocks, and a refusal before every first read |
| `status` freed a source that a stopped replica, or a checkpoint, still needed | A record, in the cluster, of which members are whole |
| For the hours of the fetch, the archive has no checkpoint, so it cannot restore the new cluster | Checkpoints that depend on a second location |

The last is in the idea itself: payments are acknowledged that no restore can reach. And the option never met its goal at the planned size, as the list above shows.
Its measured gain was 10 to 15 s at 1.6 GB. Taking it out deleted about 1,100 lines, among them the tests of the option and the second, early restore in the simulation of losses.
That simulation's plain restore is unchanged, and draws the same random numbers.

**What 0.8.0 left half fetched still opens.** A store that meets a stub in its checkpoint takes its own copy of the run if that has arrived, and otherwise fetches and checks the whole file,
before the replica starts (`StubTest`). Replacing the stubs once, when the node starts, was weighed. It would have had to rewrite the consensus checkpoint's manifest, and would miss a
checkpoint that a peer of 0.8.0 sends.
