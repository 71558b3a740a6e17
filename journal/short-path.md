# A short path at every size

**The problem.** More machines made 0.5.0 slower. At 25,000 payments a second, p99 was 124 ms on 12 one-core machines and 152 ms on 96, where a merchant's read took 252.
`init` made a shard for every three nodes, every node called every leader, and a box of three dimensions kept the links few at up to three paced hops for each call.

## What a prototype had shown

These ran on 96 one-core machines. The first three rows are real code, the last two of those with [a patch](trials/two-tiers/README.md). The rest are from a stand-in with real sockets and
fsync but no ledger, where differences under 15 ms mean little.

| Option | Payments' p99, ms | Merchant reads' |
|---|---|---|
| 0.5.0 | 152 | 252 |
| Key shards apart from four account shards | 123 | 144 |
| The same, with a gateway for each key shard, and relays | 82 | 86 |
| Stand-in: two tiers | 52-56 | 52-56 |
| Stand-in: the payer's leader drives, on 32 equal shards | 146 | 172 |
| Stand-in: a one-way chain, on those | 88 | 144 |
| Stand-in: both steps at once, which is two-phase commit | 40 | 50 |
| Stand-in: UDP | 72 | 66 |

Four shards on 96 nodes, with nothing else changed, had 123-165 ms in the three seconds whose logs survived. So fewer shards alone gain little.
Two tiers need a second map of slots. Now that old keys are on disk, eight equal shards hold them all, so we first took what needs no change of protocol.

## What was built

1. **Shards follow the demand.** The 5,000 a second for a shard is a guess between two facts: four shards carried 25,000 at 71% busy, and these machines stall from about 50%.
   The leftover nodes are not marked as never holding a replica. They are just given none, so they are also spares, and the map needs nothing new.
   A test showed that the planner then moved a whole shard when one of its nodes died. It now breaks up an idle cell.
2. **Each shard has a gateway,** which follows from the map. Clusters of under six shards get about eight in all, since four gateways would each have twice the work that the eight followers of
   twelve nodes had. The Java client's scouting for followers is gone.
   We did not let a client use every URL that it learns. One that was given a proxy must stay behind it, and a reused address may be another cluster's, where a retry would pay again.
3. **Gateways are the relays.** The box is gone, with its third dimension and its dependence on cells. Separate relays, as in the prototype, were not built: with eight shards a leader has eight callers without them.

## What each step gains

`trials/short-path/Count.java` runs the product's map, routing and pacing on the simulator's network, 1 ms apart. A payment is two calls that each take 5 ms. **Nothing replicates, no work takes CPU,
and the client's hop is left out,** so the times only rank the shapes. Each row is one simulated second at 25,000 payments. The box is in commit 2929a0a9.

| Nodes | Step | One-way hops | Packets a payment | A leader's callers | p50, ms | p99 |
|---|---|---|---|---|---|---|
| 96 | 32 shards, any node, the box | 9.2 | 3.81 | 12 | 58 | 89 |
| | Only eight shards | 8.7 | 2.25 | 12 | 57 | 90 |
| | Only gateways | 6.6 | 2.25 | 8 | 34 | 53 |
| | Only relays | 9.6 | 2.52 | 7 | 57 | 86 |
| | Eight shards and gateways | 7.2 | 1.68 | 5 | 30 | 50 |
| | Eight shards and relays, from any node | 7.1 | 1.49 | 8 | 51 | 77 |
| | Gateways and relays, with 32 shards | 5.5 | 1.95 | 7 | 32 | 45 |
| | **All three** | **3.8** | **0.64** | 8 | **21** | **29** |
| 24 | Eight shards, any node, the box | 5.8 | 0.96 | 9 | 41 | 65 |
| | Gateways | 4.8 | 0.74 | 5 | 23 | 33 |
| | Relays, from any node | 5.9 | 0.94 | 8 | 31 | 51 |
| | **Both** | **3.8** | **0.64** | 8 | **21** | **29** |
| 999 | Eight shards, any node, the box | 9.6 | 3.74 | 37 | 122 | 198 |
| | Gateways | 5.1 | 1.00 | 5 | 22 | 32 |
| | Relays, from any node | 12.3 | 4.63 | 8 | 66 | 94 |
| | **Both** | **3.8** | **0.64** | 8 | **21** | **28** |
| 96 | 100,000 a second, 20 shards, gateways: the box, then relays | 8.3, 5.4 | 0.98, 0.32 | 8, 5 | 43, 31 | 63, 42 |
| 999 | The same with 50 shards | 8.8, 5.7 | 2.26, 0.76 | 19, 8 | 60, 41 | 88, 57 |

As on the real machines, fewer shards alone do nothing for latency. Most of the gain is the gateways'. The first row of 24 overstates 0.5.0 for a busy Java client, which already kept to followers.
Calls from any of 999 nodes cost more hops and packets than in the box, though they wait less.

**A wrong guess.** We first kept the box's formula for the quickest shape, which let 20 relays call directly: 3.9 hops, but p50 35 ms and p99 51. Four columns took 31 and 42. The formula's shapes
for 32 and 50 relays were 1-3 ms quicker than a square, which did not seem worth a formula. So the grid is square from 19 relays.

**On real processes,** three nodes with one shard and a client at 1,400 payments a second shared three cores. The leader took 6% of the payments, against 37% when the client had only
other names for the nodes. The alternating runs' p99 was 29 and 20 ms, against 46 and 16, which shows no difference. Twenty nodes with two shards answered 200 a second with no mismatch.
Two rehearsals with two generators and heaps of 256 MB, at 1,400 and 3,000 a second, fell seconds behind and resent each call two or three times. Their answers were right, and we did not find out which limit they met.

## Not built: a wide read that does not wait for a slow leader

A read of a busy merchant waits for the slowest of its leaders. In a simulated prototype of 900 nodes, asking all three replicas and taking any two cut that p99 from 333 ms to 31. Keeping the totals on three
witnesses gave 5 ms, but slowed payments at ten times the rate from 63 ms to 100. With eight shards the slowest leader matters less, so measure first. The design, which has no model yet:

1. The reader asks the leader, as now, and after 10 ms also both followers. That costs nothing while leaders are prompt.
2. A replica answers only if it is a sure voter and not benched. It gives its term, its configuration, the part's totals, and whether its log has an entry not yet applied that may touch the account.
3. The answers of a majority of the same settled configuration stand if the totals are equal and none has such an entry. An acknowledged payment is in the log of one of them, so it has been applied there, and is in the totals.
   Two that agree are also the confirmation that a leader's answer needs.
4. Otherwise the read waits for the leader. While a voter is benched the quorum is smaller, and two answers may both lack an entry, so the rule must count only voters that the latest configuration of each calls active, or be off.

The trap is step 3. A busy merchant is touched by nearly every entry, so followers would seldom answer. They must wait until they have applied what their logs held when the read arrived, and then compare at one index.
That needs the commit index without the leader, which the prototype got by letting two sure followers commit what both have synced in its own term. Without that rule its 42 ms was 111.

## Questions that only separate machines can answer

[The runs on small machines](small-machines.md) answer most of these. They did not try four or five shards on 32 machines, or vary the 768 calls.

| Question | Machines | `init` | It is answered by |
|---|---|---|---|
| Is p99 half of 0.5.0's, for merchants' reads too? | 24 | `--rate 25000` | The usual load |
| Can one follower be the gateway of a whole shard? | 24, then 32 | The same | `watch` on nodes of each role. With 32 the gateways hold nothing |
| Is 5,000 a second right for a shard? | 32 | `--shards 4`, 5 and 8 | p99, and the busiest leader |
| Do 64 idle nodes cost anything, and do two tiers still win by a quarter? | 96 | `--rate 25000` | The same beside 32, and beside the patch |
| Should the grid have columns before 19 relays, once relaying costs CPU? | 96 | `--shards 18` and 20 | Steps of `--rate` up to 25,000 a generator |
| Do gateways limit the top rate, now that they relay all other nodes' frames? | 12 and 96 | `--shards 4` and 32 | `--payments-alone --flat-out` |
| Are 768 unanswered calls for a gateway too many, when several clients share it? | 24 | `--rate 25000` | Whether followers that are no gateway stay idle past the peak |
| Do wide reads still wait for slow leaders? | 32 | The same | Merchants' p99 against customers' |
