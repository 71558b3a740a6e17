# Catching up at size

## Problem

A planned replica holds 2 TB. A study ran 0.7.0 at 5 and 50 million payments, and these figures are that prototype's or its extrapolations.

- A benched follower could miss about 256 MB of log, or two minutes. After that it copied 69% of the store, since independent replicas share
  only journal segments, and was compared in full. That extrapolates to seven hours and then two to four more, with no margin meanwhile.
- The leader kept 4 GiB of log for a copy, which is 38 minutes at the planned rate. Each attempt ended by reading all its files again.
- A copy waited after each 4 MiB, and reached 23 MB/s over a round trip of 70 ms.
- A restore read its files several times.

## Keeping the log

| Option | Outcome |
|---|---|
| Raise the limit of [the kept log](kept-log.md) | A day is 40 million positions on the heap, and a start scans every file |
| Replay the archive's log | Not built. A cluster need not have an archive, and a region's loss may take it |
| Rewrite old files without their padding | Not built. Padding is most of a quiet log, but every byte would be written twice |
| **Serve followers from the shelf that held old files for the archive** | Chosen. It is a hard link for each file, and only the five files that were read last are indexed |

No message changed, so a follower of 0.7.0 is fed from the shelf too. Every replica keeps one, since any may lead when the member returns.

The follower was the harder side. It indexes all that it has yet to apply, and takes entries far faster than it applies them. So the leader sends at most
16 MiB beyond what it has applied. A follower that is stalled at damage would then wait for ever, so after 20 s it is offered a checkpoint again.

All of a node's shelves share a tenth of the disk, and the first to find it used up gives all of its own up. With equal shares, all would fail together.
A replica with a full disk never gets as far as running, so it also looks at the room when it opens its files.

## Copying

- **A copy stays with its source.** A new leader's checkpoint shares under a third of its files, so each election began the copy nearly from nothing. From cluster
  version 8 the copier tells all members its checkpoint every 5 s. It also rejects each offer, which tells a leader where its log now ends.
- **The window is what was written in the last two round trips.** A fixed 32 MiB was the plan. But a node has 128 MiB for all that it has yet to send, so four copies over
  slow links would have had payments' messages dropped.
- **A file is noted with its size, identity and time of change.** A note by name alone would have held for a copy of the directory.
- **We had missed one reading.** Loading a checkpoint verified every file that the store did not have, in silence. At 2 TB the leader would have given the follower up
  long before that ended. The list of checked files now spares the first load that, and also each step of a restore.
- **Half a file is kept only within one run.** After a failed fsync the page cache may show what the disk lacks.
- **The comparison's cursor names the copy,** and is stored only while every range has matched a replica of another origin.

Fetching from both peers was not built. It could help only with the journal's segments. A later copy of 630 MB took 4.8 s, which is its limit of 128 MiB/s, so a second source would
gain nothing before that limit is lifted.

## Result

`tools/drills/catch-up.sh` ran three times for each version in turn, on a quiet machine, with nodes of one core under load. The stores had only 65 to 180 MB and
were cached, so the times are mostly those of a cold JVM. They show what is copied and read, and say little about 2 TB.

| | 0.7.0 | Now |
|---|---|---|
| After 25 s away, until it counts | 11.3-12.7 s, by a copy and a comparison | 9.1-10.1 s, by neither |
| An empty disk, until it follows, at 64 MiB/s | 4.9-5.6 s | 3.7-4.7 s |
| The same, with the limit at 256 MiB/s | | 3.0-3.8 s |
| That over a round trip of 70 ms | 7.4-8.1 s | 3.2-3.7 s |
| A restore's reading, in units of the store: the command; the node | 3.9-5.3; 1.2-1.5 | 3.0-3.2; 0.25 |

The higher limit left p99 within its range, but those copies took under two seconds. So we raised it only to 128 MiB/s. The comparison is no faster, and took 20 to 25 s over 70 ms in both
versions. A restore's three readings are the fetch, the store's check and the manifest's checksum. Its time did not change at this size, and it still fetches everything before it serves.
