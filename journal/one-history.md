# One history of a ledger

**The problem.** Three scripts each spent the same money twice: after a forced quorum, after a restore, and after all disks went back. Each time both sides reached an archive that showed the conflict.
[The proofs](indistinguishable-histories.md) that nodes cannot tell these cases apart leave the archive out.

**The rule.** The archive holds claims, and only the latest may serve.

- An order watches the shard's log for 6 s, claims, waits 5 s, and reads again. It is declined, and withdraws its claim, if the log grew or another claim appeared. A restore that takes over does the same for the whole cluster.
- Every node reads the claims every 4 s, and when it comes back. A replica that has been replaced [counts for no majority](bugs/blind-voter-revives-replaced-cluster.md). If it leads, it steps down and tells its followers not to stand.
- An election with no [sure majority](bugs/one-sure-voter-spares-the-archive.md) reads the claims and the end of its own lineage's log, and waits if it cannot.
- A failure to read never stops a shard that runs, so there is no lease, and no payment waits.

The design had been reviewed only by reading. These parts of it changed as it was built:

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a claim is | A name that holds the lineage's id, which is raised above every id in the archive. The writer lists again after the wait | The next number, in a write that succeeds once. Two archives can each have a claim 3 after a move, a flipped bit in its contents would block every election, and replicas would need a second ranking beside their ids |
| Sealing the old log | No seal | 0.6.0 would read a seal as damage. It would also keep a newly elected old leader's payments out of the archive, and their upload is what declines the order |
| When to claim | After a period of silence | Claiming first lets a mistaken order stop a live shard, for good if its node then dies. The watch overlaps the order's own 5 s, since a replica with no leader keeps looking |
| Withdrawing | A second name, and then a deletion | A deletion alone is undone by a write that arrives late |
| An order that ends unobeyed | Its claim stays if its node died, or it has passed its check beside another shard's order | Always withdrawing lets the lost nodes serve beside a shard that was checked against the survivor, which [strands](checking-an-order.md#copies-that-are-parted) that one |
| An order with `--archive none` | It claims if it can within 2 s. Otherwise its leader claims later, but only if it may descend from the latest claim | Going by the dates of two rivals is how [a survivor was lost](bugs/archived-rival-replaces-the-survivor.md). Taking over once the rival is silent would replace it during a mere restart |
| Moving the archive | Each forced leader claims again in the new one, and readers follow the notes | Copying the claims needs the former archive, which may be down. So claims replace neither the notes nor the map's `former`: they say who may serve, and not where the log is |
| Overruling the wait | `skip-archive`, for a minute | `force-quorum --archive none` needs no new command, but rebuilds every replica and turns the API keys off after a plain loss of power |

**Wrong guesses.** The watch first compared a shard's log across two archives, and took a move for an upload. On real processes, its two callers hid each upload from each other, so an order beside a live shard was neither declined nor obeyed. A claim first stayed once another order had merely seen it, and a seed of the losses then ran out of time, with every lost node back and barred. The file of `skip-archive` came back after a second loss of power, since its deletion was not synced.

**Cost.** After a full stop, or any election without a sure majority, a shard is down for as long as its archive is, or until `skip-archive`. An order takes 5 s longer. If a survivor dies between its claim and its first entry, the shard needs another order even if all nodes return.
A survivor with no claim stops when it meets a rival's, until it is ordered again. Each node makes two listings every 4 s. Nothing is on a payment's path.

**What remains.** A majority that cannot reach the archive and has kept running, an operator's overruling, nodes of 0.6.0, and clusters with no archive. Only a lease would stop the first, and an outage of the archive would then stop every shard.

**Waits that claims do not end.** The first two were tried.

- A lone survivor that reboots holds the latest claim, and perhaps the archive's last entry. Yet its disk may be from before others joined it and served during an outage of the archive. A mark in the archive before each first new
  member would tell, but an outage would then keep the shard at one copy, which is worse than a second order.
  We tried letting it serve on its claim. `OneHistoryTest.aLoneSurvivorServesAgainAfterAReboot` then passed, but in `aSurvivorsDiskFromBeforeOthersJoinedDoesNotServeOnItsClaim` it led without an acknowledged deposit, so that was undone.
- A last copy that lacks a move of slots or a forced quorum, which the archive lacks too, is short of data. A claim holds none.
  With the check of earlier forced quorums left out, `ForcedTogetherTest.theLastCopyCanBeForcedThoughItMissedAForcedQuorum` passed. But a retry got 503 once the rival in `MilestonesTest` was obeyed, and nothing showed that
  mendings which relied on the lost survivor stay right, so that was undone. No second payment was seen.
- A new shard that has lost most of its founders has no log in the archive, whether it never served or served during an outage (`ReshapingTest.aNewShardThatLostItsFoundersAsItStartedNeedsNoOrder`).
  Shard 0 [can tell](bugs/restarted-founder-needs-an-order.md) if it never started.

**Archives that nothing names.** These were reasoned out too. In each, all that the command can read is the same as in a history in which it must go on.

- An archive that missed the note of a move is byte for byte that of a cluster which died then. Only a move that waits for its note would tell, and an archive that is lost could then never be replaced.
- A survivor and a map that both missed the first archive are those of a cluster that never had one. Setting it could wait for every node, but one dead node would then keep the ledger from its protection, and an old disk would still not know.
- A move back by 0.6.0 left neither a note nor a time, so its old log looks like one that is merely behind.

A second reader, a model, checked these three for 0.7.0, by reading. They stand for a forced quorum and for a restore, which must start from the one archive that they are given. The first was too wide for a takeover from the *later* archive,
which [can name the former](bugs/takeover-claims-no-former-archive.md) and now does. A backup that was made after the move names the later archive too, but a restore that is given only the former has no way to find it.
