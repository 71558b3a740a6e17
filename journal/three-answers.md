# Every question to the archive has three answers

**The problem.** Each release found another way for two histories to serve, or for a takeover to succeed without a payment. They had one shape: code asked the archive a question, could not get an answer, and went on as if it
had been the good one. An empty store had "no fence", a log that could not be compared "lacked nothing", an archive with a damaged `origin` was "not there", and no upload meant "nobody served". Each earlier fix added a condition
to a chain of futures in `Arbitration`.

**The rule.** `ElectionRule.decide` is a pure function of the candidate, of what was read and how old that is, and of the operator's waiver. `Arbitration` only asks its questions. `ElectionRuleTest` goes through all 12,320 inputs.

| Question | Yes | Cannot tell |
|---|---|---|
| Is this store the archive? | It has the recorded identity or this history's fence. Or most nodes see it, and it has the shard's log or is the only archive that any of them has used | The election waits, until `skip-archive` |
| Does the replica hold the archive's end? | The hashes match, or both logs share an entry of the term in which the archive ends | The shard stops, until `force-quorum --prefer` |
| Is the listing of fences fresh? | It was asked for under 3 s ago, and after the election's note was written | The election waits |

Only a first election is exempt, and only that of a new cluster or a new shard. `holdsNoFence`, `mayDoWithout`, `requireShared` and `freshFences` are gone, and so is the exemption of cluster version 6.

## An empty store

| Option | Result |
|---|---|
| A store with no recorded identity must hold the shard's log | It is five lines, and a trial of it stopped both double payments. But a cluster that stops before its first upload would then need `skip-archive`, as after Ctrl-C in the first second of `up`, or after the repair of a new bucket's permissions. An existing test demands that such a cluster starts |
| Upload nothing until a majority has saved the identity | Not built. The archive would be empty for as long as most nodes cannot reach it, which is when it is needed |
| Compare the store's date with the shard's last entry | Not built. A wrong clock would decide |
| **Each node notes which archives it has used** | Chosen. A store with no log counts only if every node of the shard says that it has used no other |

A node notes an identity before it writes anything of the ledger there, and a follower notes that its leader has uploaded. So the evidence outlasts the disk of the only node that reached the archive. A first build took any notice from the leader for an upload, and
a seed waited for ever, since one also comes before the first chunk. Earlier releases
keep no such notes, so below cluster version 9 the first option applies.

What is left: the lost nodes all return with disks from before any of them reached the archive, and also to a wrong store. They cannot be told from a new cluster.

## A note before an election

[An earlier entry](disputing-a-claim.md) rejected a sign of life, unbuilt, since it misses a leader that cannot reach the archive. Disputes cover that leader, and a note covers what they miss: nodes that wake, pay and die.

A candidate that has its votes writes `elections/N-RANDOM`, and then lists the fences. A fence's writer lists the notes, writes the fence, waits, and lists them again. So one of the two sees the other. Only a candidate with a quorum and
no other objection writes one, so a lone node that keeps restarting holds nothing up. Each note deletes its shard's earlier ones. Earlier releases never list that folder.

The first design covered only elections that read the archive anyway. A test with nodes whose partition healed failed in the same way, since they have a sure majority. So a shard that has had no leader for 4 s also writes a note.
That is no condition of its election, and shares 3 s with its reading of the fences, so an outage of the archive still stops no running shard.

The first build gave the note its own 3 s, after a reading and a comparison that each had theirs. Beside a bucket that took a second for each request, no try finished all three, and the shard never started.
They are now one piece of work, which outlasts a try. Only the last listing of the fences has a limit.

**An election after `skip-archive` needs no note of its own.** A tester (a model) asked about that. The waiver is used only when the inquiry has not cleared the election in time, and the inquiry goes on without a limit. If
the archive is merely slow, it writes the note when it gets there. Otherwise the archive cannot be read, cannot be written, or is not known to be the cluster's, and a note would fail or land in the wrong place. Once it is back, the leader's next
upload is the same sign of life, and its next reading of the fences stops it. What is missed is a shard that wakes, pays and dies without ever reaching the archive, while a fence is being made. No note can cover that, and
the operator who skips the archive has vouched that no such thing is under way. This is an argument, and no test shows it.

The other option was to hold answers back until the new leader's first upload. It would put the archive on the payment path, and that upload can wait 30 s for a peer's log.

**Cost.** Three listings, a write and a deletion for such an election. After a full stop, a shard now also waits for an archive that can be read and not written.

What is left: a shard whose replicas all kept running, and which cannot write to the archive in time, leaves nothing that a fence's writer could see.

## A log that cannot be compared

An earlier trial counted a missing chunk as a difference, and was undone because it stopped a sound shard after an outage. Two more kinds of evidence now avoid that. A leader knows the end that it uploaded itself. And a chunk
that names the replica's first known entry of the term proves one history, whether or not the replica knows that the term began there.

We expected "cannot tell" to be very rare, and the first build failed 5 of 200 seeds of losses on it. A checkpoint can be ahead of the archive's log, so a replica that was rebuilt from it had never had the log's last entry.
The log's end can also be lost between the fetch and the force request. Holding such a checkpoint's entry, or an end that the node has read before, now counts too. A rebuilt replica also lists its first entry as the first that it knows of that term.

A sound shard can still be stopped. That takes an outage that outlasts its log, a change of leader in it, and either a last chunk from before version 8 whose term began in a pruned chunk, or 1,000 elections.
An end from before the cluster last came to this archive is compared only as far as it can be, since another archive has held the shard to its history meanwhile.
