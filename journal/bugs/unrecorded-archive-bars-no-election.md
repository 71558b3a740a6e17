# An archive with no recorded identity barred no election while it was down

**Found by** seed 47 of the losses, on a commit between 0.7.0 and 15f05813. The rule that caused it is the same in 0.7.0.

**How it showed.** Two shards were forced together on one node, which died when only shard 0 had obeyed. The lost nodes returned during an outage of the archive, and elected a leader of shard 1 despite its fence there.
Shard 0 was then stranded, and only a restore helped.

It could also spend money twice, as a script later showed. A node that had been replaced was forced from the archive, and paid out a balance. All three lost nodes returned, reached neither it nor the archive, and paid that balance out again.
Two lost nodes out of three did not, since after a crash they must hear from the third.

**Cause.** `Arbitration.mayDoWithout` let an election go on without an archive whose identity the map lacked, since that may never have been begun. Here it held logs and fences, but the loss had come
before shard 0 recorded the identity. `cluster archive` and a takeover record it at once, so the gap was in an archive that came from `init`, from `restore --copy` or from before version 7.

**Fix.** Only a shard's first election may do without such an archive, that is, while the candidate's log holds nothing but its founding. Every later one waits, as it does for a recorded archive.

| Other option | Why not |
|---|---|
| Record the identity before a force request may fence | The survivor cannot write to the maps of the lost nodes, and those are what count |
| Refuse to force through an unrecorded archive | The operator would give `--archive none`, and lose what only the archive holds |
| Make the first election wait too | A new cluster could not start while its archive is down, nor be given another |

**Cost.** A new cluster whose archive is wrongly set stays down after its first full stop, until `skip-archive`. The status says so.

**What is left.** Such nodes could still [take an empty store for the archive](bare-mount-point-passes-for-new-archive.md).

**A wrong guess.** The stranding seemed not to be listed. It was raised at 62.5 s of the seed, but the list needs every shard, and the judge accepts a stranding only while each has a leader. The judge was left as it is.

**Tests.** `UnrecordedArchiveTest`.
