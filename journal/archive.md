# Shipping the log to an archive

**Outcome:** leaders upload their committed log every 4 s, and one replica an hourly checkpoint. A restore replays each shard to a cut. [Old history leaves the nodes](eviction.md) by another mechanism.

## The problem

A lost cluster lost everything since its last backup. A backup passes through one machine, and after a year at the peak one would take about six days by estimate.

## What a prototype had shown

These figures came from a prototype, before any of this code.

| Option | Found |
|---|---|
| Leave the store's files in S3, and read them on demand | One hung read for one refund failed 148 of 167 unrelated payments, since entries apply in order. A statement of 100 rows made 121 reads in turn, and got 503 at 30 ms each |
| Let any replica upload files | Two replicas shared one of 44 files, so each change of uploader sends nearly everything again |
| Ship the log, and replay it onto a checkpoint | One node's log on another's checkpoint equalled a real backup in every table, on four shards. The log was 112 B a payment compressed |
| The AWS SDK, or MinIO's client | 9.5 MB without its Netty and Apache clients, against 21 MB. Its first calls took 2-3 s of CPU, so it starts on a worker |

It also found that SeaweedFS accepts a wrong CRC-32C and refuses a wrong MD5, so every upload carries `Content-MD5`.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides where the log goes on | The archive: a chunk's name is its first index, and is written only if free | A position in the replicated state would put the archive into log entries, and could be wrong about a write whose answer was lost |
| Who is the archivist | Whoever the latest checkpoint names, asked by the leader | The design had the log name it. That needs a new command and gains nothing, as two archivists do no harm |
| Where a checkpoint comes from | An export between two entries | Pinning a replica's own checkpoint needs a second owner in the consensus module |
| How followers learn what to keep | The leader tells them after each chunk | Polling every 30 s would add a quarter to the requests, by estimate, and hold 30 s more log |
| How the cluster map is kept | The slots ride in shard 0's chunks, a little stale | An exact map needs shard 0 replayed on the operator's machine. A restored cluster already moves slots to where its map has them |
| A directory that one node has not mounted | Each archive has a random identity, and the status compares the nodes' | A flag in the map would leave an emptied bucket stuck until an operator acts. That was the wrong trade: see [the identity](archive-identity.md) |
| A backup outside the archive | Still copies cuts through the command, in the old format | Nodes cannot reach an operator's directory, and a cluster that is not finalized has no archive. Both kinds are one `RestorePoint`, restored by one path |
| When to prune | When the store's dates and ledger time both agree | Either alone can jump by a year |
| The shipping threads' priority | Normal | At low priority a busy node would starve them just when most is at stake. This was not measured |

A lineage that was given up can run ahead of its successor in ledger time. So each chunk lists the forcings that its shard has heard of, and a restore refuses a time at which one shard knows of a forcing that the
other's log lacks.

## Wrong guesses

- **Lineages were first ordered as replicas order them,** by the count of forced quorums. A review pointed out that an operator may give up a survivor that was forced twice for a copy that was forced once.
  The archive would then have ended for good at the dead survivor. A stretch now has a rank, which a lineage takes when it is new, overrules the others, or has seen them silent for 30 s.
- **The newest cluster in a location was first told by a date.** An old cluster whose folder is deleted while it runs would make a new one, and pass for the heir. Shard 0 now counts restores.
- **A replica first took the archive's state without comparing it with its own.** It now checks that the state holds its last transaction, as it does for a leader's checkpoint.

## Compressing the log

The standard mix through the client at 150,000 payments a second, on the 32-core benchmark machine, with the archive on the nodes' own disk. Runs alternated, four of each, on one commit with and without `--archive none`.

| zstd at level 1 | Server CPU a payment, without | With | p99 without | With |
|---|---|---|---|---|
| One call for a chunk | 73.9, 75.6, 77.6, 81.3 µs | 73.4, 75.3, 76.3, 77.3 µs | 45, 57, 88, 164 ms | 61, 70, 124, 203 ms |
| As a stream, in calls of 32 KiB | 74.6, 75.5, 76.7, 78.8 µs | 74.0, 75.8, 78.0, 79.1 µs | 36, 63, 94, 102 ms | 43, 46, 65, 70 ms |

In the first sitting two runs with the archive stalled for 150 to 270 ms. The guess was that native code held an array and kept the collector waiting. That is true of the serial collector, but these nodes had G1, so the cause is unproved:
the three arrays of a chunk's size are as likely, and so is the machine. The second sitting had no such difference, and no pause of a node with an archive was over 43 ms. Its earlier step at the same rate had a p99 of 50-151 ms without and 57-91 ms with.
The p99 varied by more than 5% between equal runs, so only the CPU figure shows the goal. Other levels were not tried. The log took 83 B a payment.

## Checks

- Six bugs were planted together, and each failed the scripted test that is meant for it: keeping no log, ignoring a backup, pruning by one clock, ignoring the identities, ordering by forcings, and moving the archivist with the lead.
- 60 seeds of all faults and 100 of losses passed with an archive in each. 124 restored from it, 5 named a damaged object, and 35 forced its copy. That is few, and the check of forcings has not been seen to fail.
- A cluster of 0.5.0 was upgraded node by node. It refused an archive until it was finalized, and was then restored from one and verified. 0.5.0 restored a backup that was taken midway.
- The first run of `chaos` with the archive's faults gave up on a growth after 120 s. It shared two cores with a second cluster and a build, and the slots were still moving. Its longest wait was 249 s, and every answer was right.
  A second run had the two cores to itself, a quarter of the rate and only the four faults of the archive, and kept every promise. The first load has not been repeated on a quiet machine.

## Left

Checkpoints of a large shard have not been timed, and nothing has run against Amazon's own S3.
