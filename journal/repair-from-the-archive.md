# Repairing a replica from the archive

## The problem

A shard whose replicas [were all damaged](bugs/damage-on-every-replica-needs-a-restore.md) needed a restore, though the archive had a sound state and the replicas had sound logs.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Fetch the one block or file from a peer | Only the journal's sealed segments have the same bytes on two replicas. Every other run is a replica's own work |
| Skip the entry that cannot be applied | A replica that can read the block would apply it, and may have answered |
| Rehearse every entry whole before logging it | It doubles each payment's work, and a block can rot between the rehearsal and a replay |
| Take the archive's state as a forced quorum does | That drops the log, and with it the last seconds of payments |
| **Replace only the checkpoint, and replay the replica's own log from there** | Chosen |

## Why it is safe

The replica takes the state only if its own log holds the state's last entry, with the same hash and in the same lineage. The hash covers all earlier entries, so this is the state that the replica itself once had or was about to have.
Its log, term and vote are untouched, so it has forgotten nothing that it promised. The state may be older than its last checkpoint, since a replica keeps the log that the archive lacks.

The archive's checkpoint was some replica's work, so the result counts as a copy until it has been compared. A crash in the middle of the swap leaves a log with no checkpoint, which is damage of the same kind and is repaired again.

A follower that still runs leaves the repair to its leader, which then rebuilds it as usual. Otherwise a follower beside a sound leader and a dead third would turn from a replica that confirms answers into a copy.

## A wrong turn

The test first failed the simulation's probe of durability, before and after the fix alike. That probe takes a rotten disk to hold nothing, so it cannot judge a story in which all are rotten. The story checks the balance instead.
