# Checking an order before it is obeyed

## The problem

Release 0.5.0 obeyed an order to force a quorum on the word of the shard's own nodes, and mended afterwards whatever turned out to be lost. It checked the copy's
uncommitted tail only in a cluster that had grown, and only with shards that were added later. Its open bugs in this area nearly all needed a lost move or a lost forced quorum.

A probe then showed that the tail needs no move at all. A deposed leader claims a key and pays a deposit in one entry, the others bind that key to a payment on another shard, and one
forced quorum keeps [both](bugs/tail-pays-another-body.md).

## The options

The first three rows and their figures came from a prototype: a model of three shards, one key with two bodies and one moving slot, which was searched breadth first.

| Option | Result |
|---|---|
| One epoch for each shard, and lost moves are made again | It survives one loss. It fails when a second shard loses the first one's mending |
| Every other shard's leader must answer | Shards that lose their quorums together wait for each other for ever |
| Every shard answers, through its leader or its copy. A copy that lacks a milestone is declined, and its tail is cut where a key has a result elsewhere | No fault in 37 million states with two losses and a move, or in 11 million with three losses. Each of 18 weakenings gave one |
| An offline recovery into a new cluster | Not built. It stops every shard and takes all data through one machine, though an order is also the cure for one dead node beside one that rebooted |

We built the third. The model leaves out three things that the product needed.

**Copies do not obey in one step.** Each records the forced quorums that are ordered with its own. Had the first obeyed as soon as its own check passed, and the second then been declined, the first would
remember a forced quorum that was never made, and the better copy of the second shard would be declined for lacking it. So each copy publishes what it keeps of its tail, and then the orders
beside which it has passed. It obeys once every other copy lists its order. A crash can still fall between two copies' writes. So a copy saves its order's id first and brings it to its next order, and if the shard's
quorum returns instead, the mending hands it the id.

**A tail also holds second steps.** A deposed leader may log the execution of another shard's claim. If that claim is then renewed, or lost in another forced quorum, no shard has a result for the key, and yet
a retry would pay beside the tail. So the tail is also cut where the key's shard no longer has the claim and will not search for it. `ForcedTailTest` pays twice without that.

**Two tails can decide one key.** The model cuts both. But the second step's claim was committed, so that one may have been acknowledged, and the entry that claimed and paid at once cannot have been.
Both copies apply that rule to each other's deeds.

## Smaller choices

| Choice | What else was considered |
|---|---|
| The questions go straight to the node that speaks for a shard | Ordinary routing goes by a map that may be old. It also deadlocks: a forced shard 0 takes no calls until every shard has a leader, and the other copy waits for its answer |
| The record of a forced quorum is a log entry, in the same write as the new lineage | A file that the leader logs later. Leadership can pass to a new voter before that |
| The search for results is a query of its own, which compares digests | The mending's query reads each result's transaction, and all claims of the slots that it is asked about |
| The cluster is finalized after the check, just before the write | Finalizing first would let a declined order take away the way back to 0.5.0 |
| The command waits for the answer, but returns once an order has waited for 8 s | Waiting for the end would block a script that gives the orders on two machines in turn |
| The order's file has a new name | Under the old name, a node of 0.5.0 would obey this release's command with no check |

## What went

A growth no longer waits for every replica to catch up before its first move, and no longer claims and executes in separate entries. Both kept a tail from paying a key twice, which the check
now does in every case.

## What it costs

- A copy that missed a move of slots or a forced quorum cannot be forced. Release 0.5.0 obeyed those orders. The operator now needs a later copy, or a backup.
- If two tails make one account in different currencies, the part wins unless its shard has missed a forced quorum of the home's. A shard that was added later looks as if it had, so the acknowledged tail is then the one that is cut.
  The result is that of a copy a few entries older. We found this by reading, and left it.
- An order needs every shard. If one has no copy left, the others cannot be forced either.
- A declined order may leave a password on other shards, which makes each gateway repeat a call once.
- The search reads every result that the other shards have made since the tail began. It is skipped if the tail decides no key.
- A move's pause includes two waits for the slowest voter, of at most 250 ms each. A voter that is down is not waited for.

Three nodes with 100,000 accounts grew from one shard to four. Two were then killed, and all four shards were forced on the third. The releases took turns on six cores of a busy machine, and each
cell has the three runs in order. No payments ran during the growth, so this does not show what dropping its second log entry gains.

| | 0.5.0 | With the check |
|---|---|---|
| The growth | 18.7, 11.6, 18.4 s | 21.0, 19.0, 11.2 s |
| A move's median pause | 86, 67, 84 ms | 88, 84, 60 ms |
| The longest pause | 170, 207, 188 ms | 170, 125, 158 ms |
| From the command's start until all four have obeyed | 7.4, 7.2, 7.6 s | 11.7, 8.4, 8.1 s |
| Until the first payment, which includes the mending | 20.7, 18.7, 21.8 s | 24.7, 22.4, 22.4 s |

So an order took about a second longer, and once four. The wait for all voters is lost in the machine's noise.

## What we got wrong

- We dated the record of a forced quorum like any other entry, so [a lone copy could wait for a second clock](bugs/lone-copy-needs-two-clocks.md).
- We held a leader to the id of an order that its copy had never obeyed, and so declined a sound copy of the other shard for ever. A leader is now held only to forcings that were logged.
- We took a replica's lineage to mean that it [holds the entry which began it](bugs/half-rebuilt-copy-is-forced.md).

## A shard that is still being founded

An order does not ask such a shard, since it may never have started. But it can be forced, and it then remembered the other shards' forcings. If a survivor was lost while that shard was silent, a rival
was obeyed, and the new shard came back with a forcing that the rival lacked. Every later order for the rival's shard was declined, and no mending ended (`ForcedGrowthTest`). It paid nothing twice: the
silent shard has no results, and any shard that has some is asked, and remembers a survivor that has served.

| Option | Result |
|---|---|
| Wait for such a shard if any of its replicas runs | Built, and then removed. It missed a shard whose nodes were all stopped, and one behind a shard that was silent |
| Ask every shard whose founders are named | Not built. A growth waits while a node is down, so the ordinary order would then be declined. And a new shard can be forced before every node has heard of its founders |
| A shard remembers only its own forcings until some answer names it in a move | Chosen. A forced new shard is then like any other new shard. Every node knows it as founded before its first move, so every order asks it from then on |

The cost is that a rival is obeyed if the only shard that could have objected has no slots, as it is in a cluster of one shard.

## Copies that are parted

A crash can fall between the writes of copies that were ordered together, and the second's lost nodes may then return, against the operator's word. We took that for a mere wait, since the mending checks the
milestones again. It also paid twice, because the first's tail had been checked against a copy that held less. `PartedOrdersTest` showed a retry paid beside a tail whose claim had been renewed, and a tail kept
beside another body's payment, with no exception listed.

| Option | Result |
|---|---|
| Make the writes atomic | It would not help. The old quorum can also return after its copy has obeyed and crashed |
| Tie the tail's results to their keys, as an older release's mending does | Not built. It would mend the retry, but not the other body, nor an account that was opened in two currencies |
| Never serve if a copy did not obey | Not built. Most such quorums hold nothing against the tail, and the cluster would be restored for nothing |
| Store what the kept tail did, and repeat its check with those shards' leaders before the doubt ends | Chosen. It is the order's own check, so it covers every reason for a cut |

A joint order now logs its kept deeds once more, and its mending repeats the search for their results. We have not timed that. An order for one shard stores nothing.

The entries are committed by then, so a shard that fails the second check answers 503 until a restore, as one that lacks a move does. The runbook says to force the same copy again.

## The exact rules of an order

- The order binds only a replica that is running. It is void if the node restarts, or is paused for over 5 s, before it obeys.
  If the node has restarted since an order in the last ten minutes, the command stays for up to a minute. It watches the lost nodes itself and gives the order to each new
  process, which then needs only 2 s. It ends when the order is obeyed or declined, or a process has lived for 15 s.
- It tells every node for just over 5 s, and obeys only if none objects and each has agreed or is **gone**. A node that is not listed for the shard may
  stay silent, but only once the cluster is finalized and while shard 0 can confirm that list. A node that has been removed is told too, and must agree if it answers.
- A survivor that was down may not know of the nodes that were added meanwhile. So the order brings [the operator's map](../docs/operating/growing.md), which the node saves
  before it asks anyone. An order with no map is obeyed only while shard 0 serves. Each node also calls those that were numbered before it twice a second, as far as
  the nearest that is still in the cluster and answers, and hands them its map. That includes the addresses of removed nodes. The survivor then asks the new nodes too.
- A node objects if it knows a leader, has more of the log, or has the same order and a better claim. It also objects if it has files of the shard that it
  cannot use, as when it is halted, damaged or being rebuilt, since they hold an unknown amount. One that is still opening its files is waited for.
- Each node agrees twice, and its second agreement makes its replica unsure. So peers that are cut off afterwards form no majority of their own.
- A node is gone if its machine refuses the command's connections to both its peer port and its HTTP port, or if the operator names it with `--gone`.
  It is not gone, whatever the order says, if any survivor still hears it. One that is merely silent may be cut off and serving, so two survivors that
  cannot reach each other both decline.
- An order that is obeyed [finalizes the upgrade](../docs/operating/upgrading.md#one-node-at-a-time), so it is declined while a node runs an earlier release.
- A replica that holds nothing declines. So does one that holds only the shard's founding record, unless a majority of the founders is in
  the same state. Neither rule applies to an added shard to which no move of slots has ended.
- When shard 0 is forced, the survivor first [recovers the cluster map](../docs/operating/forced-quorum.md#when-shard-0-is-forced).
- A running replica that meets a forced quorum which it was not part of stops at once, and moves its files to
  `data/consensus/set-aside/`. Nothing ever deletes them. If they hold committed entries that the shard now lacks,
  `payledger status` says so until you move them away. One that cannot open its files moves them when the rules for [damage](../docs/internals/replication.md#damage) allow.

### Every shard answers

Once its peers have agreed, the replica, which is here called the **copy**, asks every shard that its map, the operator's map or any answer names. A shard's leader puts up a
[fence](../docs/internals/loss-recovery.md#fencing-tokens) and then answers. A shard with no quorum answers through its own copy that has an order, and no such copy obeys until all have passed.
The order waits for up to two minutes for a shard that has a running replica, and is declined at once if none answers. An added shard that is still being founded need not answer unless
an answer names it, since it remembers nothing of the others until slots begin to move to it.

A refusal from before cluster version 5 counts only on the shard that has its claim, since no mending brings that back. The copy also cuts before an entry that opens an account or a sub-account which another shard has in another kind or currency. Each of these proves that the entry was never committed, or that an earlier forced quorum has already lost it. The copy then checks its milestones again. It keeps what it has cut in `data/consensus/set-aside/`. If the tail decides any key, the check reads every result
that the other shards have made since the tail began, so an old copy takes longer.

The survivor of a [forced quorum](../docs/operating/runbook.md#lost-quorum) may have an old map. So it takes any later map that it finds, until it has heard from the leader of every other shard. Meanwhile the map cannot change, no other node can use
shard 0, and `status` names the shards that are awaited. If slots were being moved, shard 0 answers nothing. Then the map's version jumps to [a million times the order's date in seconds](bugs/earlier-survivor-spreads-its-map.md), so that no lost node's map can replace it.

- If the survivor was leaving while new shards waited to start, it must also hear from a node that was staying and has kept its disk, and from most of those shards' founders, unless they held shard 0. A lost one may answer
  from an empty disk. They all may, if every node answers that was not being drained.
