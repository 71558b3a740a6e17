# A replica that is stopped while serving disputes the claim

**The problem.** A claimant took the lack of uploads for proof that nobody had served. But a new leader uploads only in its node's next round, up to a second after its election, and first looks for claims. One that
was elected just before a claim therefore uploaded nothing, and paid until its node's next reading, up to 4 s later. In the simulation, paused nodes that woke 0.4 to 0.8 s before the claim acknowledged 40 payments beside a takeover that
succeeded. Nodes whose partition healed did the same. So did a leader that could not reach the archive, until its followers read the claim and stopped it.

**The rule.** A replica that a claim stops within 5 s of its last commit writes `NAME.disputed` beside the claim. The claimant's last watch finds that, and it is declined and withdraws. An order now waits 6 s after its claim, as a
takeover does, which leaves 2 s for a node's reading and its dispute.

| Option | Why not. These were reasoned out, and not built |
|---|---|
| A longer wait alone | The leader never uploads, however long the claimant waits |
| A leader uploads despite a claim | It can be stopped before its first round, and its upload can wait 30 s for a peer's log |
| A leader writes a sign of life when it is elected | An order's first watch comes just before its claim, so the sign could be part of what it compares with. It misses the leader that cannot reach the archive, and needs pruning |
| A sign before every reading | The same, and a write every 4 s on every node for good |
| Any replica that comes back writes a sign | A lone node that keeps restarting would hold up every takeover, and a survivor its own order |

A dispute comes after the claim by construction, costs nothing while there is no claim, and needs no further request by the claimant. Releases before 0.8.0 pass over its name, so it needs no cluster version.

**Why 5 s.** An idle shard commits once a second, and a node reads every 4 s. A claimant first waits for 6 s of silence, so the commits from before a real loss are too old to count.

**Wrong guesses.** The first test paused all nodes at once, and never failed. A leader that wakes as one uploads the end of its log at once, which has the claimant declined. The loss needs a leader that had stepped down, which may be why
only 1 of 13 runs on real processes showed it. Two paused nodes that woke beside an order paid nothing at any of the moments tried.

**What remains.** Nodes that pay and then die, or lose the archive, before they have either uploaded or read the claim leave nothing that a claimant could see. The archive is then the same as if they had never woken. Only a write to the
archive before each acknowledgement would tell, and its outage would then stop payments. The same holds if every replica takes over 2 s to read the claim and dispute it, since a claimant cannot tell a slow node from a dead one. An order
with `--archive none` does not watch again after its claim.
