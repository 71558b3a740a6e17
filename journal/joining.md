# Joining with a token, and giving dead nodes up

A review of five years' operation found that a person had to replace every dead machine. Replicas were rebuilt by themselves, but onto
nodes that were already busy. The dead node then kept `status` at exit code 1, and blocked `finalize` and new shards. Adding a node needed the
directory with the authority's key, and someone to copy files. Upgrading 250 nodes one at a time was estimated at six hours, and any dead node stopped it.

None of the options below was timed, since they differ in what is trusted and not in speed.

## How a new machine gets a certificate

| Option | For | Against |
|---|---|---|
| Nodes hold an intermediate authority, and sign | Any host can join | Every retired disk can sign for every host. Existing authorities have a path length of 0, so it needs a new root |
| The authority's key is stored in the ledger, encrypted by the token | The same | The newcomer has the token and is sent shard 0, so it learns the key |
| Peers accept any certificate that the token vouches for | No signing | Clients still need a certificate that names the host |
| **The certificate is signed when the token is made** | The key stays with the operator, and users' own authorities work alike | The host, or its domain, must be known by then |

A certificate outlives its token, so a forgotten file would be a valid server's identity for ten years. Its key is therefore encrypted with a random seal,
which the cluster stores and gives only to the node that it admits. Neither a backup nor an expired file opens it alone. A wildcard certificate does let
the admitted node pass for any host of its domain, which is why the manual's example has a domain for the ledger alone.

## How a token admits only one node

The first design had no state: a token was an HMAC under the peer secret. It was dropped because every retired machine holds that secret, and could then
fetch the present webhook and Stripe secrets from the clients' port. It also could not be revoked. So each token has a register on shard 0, with its hash. The
HMAC stayed as its tail, so that made-up tokens cost shard 0 nothing.

Marking the register as used, and then adding the node, would be two steps with a crash between them. Instead the new member carries the token's id, so use and
admission are one compare-and-set of the map. The member also carries the hash of a secret that the machine saved before it asked, which tells its retries from a rival at the same address.
A forced quorum of shard 0 can lose a use or a revocation, so a token records how many there had been, and is void after another.

## Whose place it takes

| Option | Against |
|---|---|
| The operator names the node | It is a second decision, which an autoscaler cannot make |
| Only nodes that are already marked as dead | That takes ten minutes, and meanwhile the replicas double up and are copied twice |
| Drain a silent node of the zone, as `replace` does | A node that was rebooting while the cluster grew would be removed for good |
| **Mark a silent node of the zone as dead, and remove it ten minutes after its replicas are rebuilt** | A wrong guess costs one copy |

The choice is made when the newcomer starts to serve, in the same change of the map, so newcomers that start together take different places.
Dead nodes with no heir are kept, since a zone that was cut off for an hour must come back without a person. Those with an heir no longer count towards the half of a zone at
which rebuilding stops, or a zone of eight would have stopped mending after its eighth loss.

Nodes that held no replica were watched by no leader, and so were never marked as dead. Shard 0's leader now watches them.

## Growth past a dead node

The plain fix was to leave rebuilt nodes out of the roll call before a new shard. That is unsafe. Such a node still has an old replica of shard 0. If it is later forced, it decides by the
operator's map whether a roll call may have passed it by, and a map recorded while it was active says no. It would then answer for the new shard's accounts. Treating every survivor as possibly
passed by would make forced quorums wait for nodes that they do not need today.

So a node that has held replicas is still passed by only on a command that records the map. `cluster shards` removes the rebuilt nodes, and it and `cluster wait` repeat that while they wait.
Automatic removal rests while any shard is new. The cost is that growth which was ordered through the API, and meets a later death, waits for one more command, which `status` names.

## When a stop is safe

`can-stop` is a pure function of `status`. The command computes it itself, because the upgrade that needs it first runs on nodes of 0.5.0, which have no such endpoint.
It counts every node that a shard is moving to as a voter: one may be promoted between the answer and the stop, and two of four is no majority. So it says no for the length of a copy.
A lease that reserves the stop was left out. It would need shard 0, and a rule for callers that die.

## The drill

`tools/drills/churn.sh` runs 24 nodes, destroys one every two minutes for 20 minutes, and starts a new one each time with no other command.

**It passed in its only run,** as `RATE=2000 HEAP=500m tools/drills/churn.sh`, with eight shards, on ten cores of a busy machine and without TLS. The build was from a few commits before d20be348. Ten nodes were replaced, and `status` was clean 19 to 30 s after each loss.
Every answer and final balance was right, and so was `verify`. The p99 was 130 ms and the longest wait 771 ms. Every wait of a payment over 450 ms came in the first 36 s, while all 24 nodes were still compiling. Twelve nodes on five cores, at 500 a second with a loss each minute, had a longest wait of 296 ms.

The earlier runs had six nodes with 300 MB heaps and only the
first compiler, all on four cores of a busy machine, with 200 payments a second through the client and a loss every 45 s. The first three losses are all of shard 0's first nodes.

| Run | Losses | `status` clean after | Longest wait | Result |
|---|---|---|---|---|
| The first, with TLS | 4 | 10-17 s | 5,231 ms | Nothing lost, but the wait failed it |
| After the fix below, with TLS, beside two simulations | 4 | 17 s, then never | Over 60 s | A [copy stayed uncompared](bugs/replacement-stays-uncompared.md), and the next loss stopped shard 0 |
| With TLS, before that was fixed | 4 | 10-18 s | 696 ms | Passed |
| With both fixes, without TLS | 6 | 10-15 s | 261 ms | Passed |

The five seconds came from promoting the newcomer once its log had caught up, while it still had that log to apply. Of four voters with one dead, every answer needs the newcomer's confirmation,
so the shard stood still until it had replayed. A learner now gets its vote only once it has applied what was committed 200 ms before.

A cluster of seven nodes of 0.5.0 was also upgraded by hand under 100 payments a second, in three waves by `can-stop --zone`, beside a dead node. The longest wait was 509 ms. `finalize` passed the dead node by,
and it exited when it returned with 0.5.0. A further node was then killed just before `cluster shards`, which ended in 35 s with `rebuild_after_seconds` at 25.
