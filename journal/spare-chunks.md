# A spare of each chunk of log

**The problem.** Once the replicas have dropped some entries, their chunk is the only copy. [Its loss or rot](bugs/old-chunk-has-one-copy.md) spoiled up to an hour of times, and [in a crash loop](bugs/restarts-stop-the-log-check.md) every later payment.

| Option | Result |
|---|---|
| Start the leader's check sooner | A prototype passed one of the two tests and broke two sound ones. It does nothing for old chunks |
| Sweep old log, and mend it from the replicas | [Tried before](bugs/log-before-a-checkpoint-is-never-read-back.md). They keep only 10 to 20 minutes |
| Each chunk repeats the entries of the one before | Not built. It saves the second PUT, but needs a new format, leaves the newest chunk with one copy, and could never lie in a second location |
| **A whole copy, as [volumes have](spare-volumes.md)** | Chosen. `shard-N/` has its spares in `spare-N/`, and `Folder.spares` alone says so, for both |

**The first copy still decides who writes.** A leader creates it, and then the spare with the same bytes. One that finds the name taken copies what is there. So a leader that dies in between leaves one copy, until the next leader begins. That one
[writes the spare before it goes on](bugs/late-spare-replaces-a-chunk.md).

**A lost first copy frees its name.** A deposed leader could then write a chunk of another length there, after which the next chunk's name would no longer follow. So a writer that finds another sound spare puts that back,
and goes on after it. The check does the same (`ArchiveRepairTest.aLateWriterDoesNotPutAnotherChunkInPlaceOfOneWhoseSpareIsLeft`).

**The scrub keeps no cursor,** since a cursor would begin anew with each leader. The minute of the clock picks the log between two checkpoints, and 32 chunks in it. A month has 720 such parts of 900 chunks, so by calculation a missing
copy is found within 12 hours, and rot within about 15 days. It also writes up to 64 missing spares a minute, which covers the log from before an upgrade within about a week.

**Before version 8** no spare is written, since 0.7.0 would never prune one.

**Cost,** by counting requests. The log's PUTs and bytes double, to 1.4 million PUTs a month for each shard, and a chunk takes two PUTs in turn. Each listing of the log is made twice. No payment waits for any of it.
