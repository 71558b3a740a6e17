# Histories that look the same

Five known wrong answers were said to be beyond any system, since each comes from a pair of histories that look the same and need
different answers. Before they became the manual's limits, a reviewer tried to refute each. The reviewer was a model, and worked by reading
the code and the tests of 0.5.0. It asked three things. Does any trace tell the two apart? Can both be refused at a fair price? Is the
test's history the impossible one, or a wider one?

| Pair | Verdict |
|---|---|
| A machine that is put back with its memory | Stands. Both tests were wider than the argument, and one shows a price and not an impossibility |
| Nodes that are destroyed, or out of reach | Stands. **It does not cover lost nodes that return while a survivor is in reach** |
| A stop during which the clocks go back | Stands only if they go back by no more than the stop. **Its test was refuted** |
| A refund with no id, and a notice of its amount | Stands |
| A key that expired under 0.3.0 | Stands |

## A machine that is put back with its memory

A follower acknowledges an entry and is put back to before it, or it never got the entry. Then the leader dies. The two that are left are
the same in both. Serving loses a payment in the first history. Waiting means, in the second, that no crash of a leader is survived.

| Attempt | Result |
|---|---|
| The witness, the boot id, the clocks and the peers' memory of what each replica has synced | All are used already. The machine takes the first three back with it, and the third replica has heard nothing since the snapshot |
| In `TracelessRestoreTest` both survivors had restarted, so an election could wait whenever no voter has run throughout | That refuses the test's history, and not the pair. The third replica is now only cut off, and the test fails as before. The other's restart stands in for its memory, which the simulator cannot copy |
| A quorum of all three, or a counter outside the machines | The first survives no crash. The second is a fourth voter by another name |
| Callers bring the last id that they saw | Only a caller that was told of the lost entry can, and others are served meanwhile |
| The hypervisor's generation id | It narrows the pair where there is one, and a restore need not change it |
| The old leader halts when it returns, and keeps the entry | This is possible. It must record each commit before it answers |

So `aLeaderThatDiedAsItAnsweredKeepsThatEntry` shows a choice. Its leader was only killed, and a write with no sync would have outlived that. It now
loses power, where the record takes a second fsync before every answer. That would raise an alarm after the loss and prevent nothing, so 0.6.0 did not pay it. [Release 0.7.0 does](recording-commits.md).

### A second reading

A developer, a model, who had not written the argument tried again for 0.7.0, by reading. **It stands, but its last step was too strong.** Waiting need not give up every crash, so the choice was checked for each way to wait.

| Attempt | Result |
|---|---|
| Commit on all three, and on two only once the third has been benched | It survives a crash, and the third replica then has the entry. But the pair returns one step later: the benching is itself an entry on two replicas, and the follower is put back to before it. It would narrow the window, and make every payment wait for the slowest disk |
| Let no benching count for 5 s, so that a machine which is put back over it sees its clock leap | The limit is a clock that comes back with the machine, and that can be after any time |
| A new leader first reads the archive, which now arbitrates | An entry is acknowledged before it is shipped, so the leader can die between. Every failover would also need the archive |
| Ship each entry before its answer | That is exact, and is the fourth voter again. No payment may wait for the archive |

Any entry that is acknowledged while one of three replicas is away is on two machines. If one dies and the other forgets, nothing that runs has a trace of it.

## A refusal that was lost

The same reader checked [the argument](resending.md#why-a-lost-refusal-can-still-pay) that a refused key can pay after a loss. **It stands for a refusal that was in the lost entries alone,** which is its test's history.

| Attempt | Result |
|---|---|
| Decide resent requests against the state at the loss | The test's payout would be refused again. But so would one that a lost deposit had funded, and a resent deposit looks like a new one |
| Refuse every unknown key until the resending ends | The lost successes have unknown keys too |
| Write each refusal to a second shard first | One more copy, which a restore, or the loss of the same two machines, takes as well |
| Let a new attempt name the key that it replaces | It stops the double payment, but only for a caller who adds the field. That caller could as well not resend the refused key |
| Read the archive's abandoned lineages | **This narrows the [case of a lost survivor](bugs/lost-refusal-hides-a-payment.md).** If that survivor shipped its refusal, and the operator then prefers a rival, the archive has a trace. The rival has paid already, so it could only be listed. That is not built |

## Nodes that are destroyed, or out of reach

A survivor and the operator's map both know three nodes. The other two are destroyed, or they grew the cluster and are now silent, with all
the nodes that they added. An order must be obeyed in the first history and declined in the second.

| Attempt | Result |
|---|---|
| A growth waits until every node has recorded it | It does. The test's survivor was drained while it was down. Forbidding that would let one dead node stop growth for good, and an old copy of a disk would still not know |
| The test's nodes are stopped and not destroyed, and their machines refuse connections | So does a machine that has lost its disk |
| An id names its shard, so a request can show that there are more | Only such a request does. A retry under a key names none |
| The later nodes call the earlier ones | They do, once they run. In the test none does |
| Never force | Then one dead node beside one that has rebooted costs a restore, which loses more |

The test has exactly the pair: no node that knows of the growth answers, and the order's map is older than the growth.

### Lost nodes that return with their data

Seed 38180138 lost an acknowledged payment, and was put down to this pair. So were the rules by which the simulated operator erases a returning replica (`Lineages.isAbandoned`).
A second reviewer, also a model, replayed the seed and scripted the rules on whole nodes. **It refuted the claim for the seed and for all three rules.**

| Case | Who could have known | What it cost |
|---|---|---|
| The seed: two lost nodes elect with an emptied survivor | One of the two had run all along, and had just agreed to the order of a later lineage. That lineage's leader ran, in reach of all three | A payment |
| No voter that a copy knows of can tell it of the forced quorum | Any of them, by asking the other nodes | 7 to 18 of about 400 payments, in each of six seeds |
| A copy was forced and then given up for a rival | It does ask every node. But the rival agrees to a copy that has more forced quorums, though it has a leader | All that the rival had acknowledged, however long it had served |
| A copy holds more than its shard told an order that has been obeyed | The shard's other copy has that order's id in `order-ids`, and the forced shard has it too | No loss was seen. It is the listed 503 until a restore, so it is a price and not an impossibility |

The operator erased a replica by the first two rules in 119 of 300 seeds of losses, 106 of them for a rival. With the third rule off, which 12 of those seeds met, all 300 passed.

A stopped node that was taken for gone always comes back unsure, since an order takes over 5 s. So its only way to serve is an election in which no voter is sure. Such an election now asks every node
for its lineage first (`Lookout`), and waits beside one that overrules its own or whose order is later.

| Option | Result |
|---|---|
| Wait for every node's answer | One dead node, of any shard, would keep the cluster down after a loss of power. A silent node is passed over after a second |
| Ask at once | A returning node does not know the nodes that were added meanwhile. They call twice a second, so it waits a second first, except in a new shard |
| Ask before every election that counts an unsure vote | Built first. It would delay the failover beside a benched voter, and one sure voter already shows that no order was obeyed |
| Give way to any other lineage that has a leader | Our first proposal. After a loss of power the true lineage would then give way to its own ancestor, if that had started sooner |
| Let the later order always win | One wrong clock would let a returning replica void weeks of payments |
| **Where the count and the date disagree, neither wins an election beside the other** | Chosen. The side that serves goes on, and `status` asks for an empty disk. Two sides that both serve are still decided by the count |

The operator now erases a replica only while no running replica of the present lineage can be asked, or once its status asks for that. An abandoned copy returns in 11% of the seeds.
The third rule is gone. One seed in 2,150 then ended in the listed 503 (62000724), which `Stranding` accepts only if orders have parted and the ledger lists it. It judges the answers, since the books cannot be read.

An earlier survivor whose order a wrong clock dated later still looks exactly like the present one. One that was forced more often [used to spread its map](bugs/earlier-survivor-spreads-its-map.md).

The rest is a true pair. Every voter returns after a loss of power, and no other node answers. Either nothing happened meanwhile, and the manual promises that the shard serves,
or a node that is now out of reach was forced. The voters' disks are the same in both.
`ReturningNodesTest` pins that pair, and demands that both other losses stay mended.

## A stop during which the clocks go back

A shard stops for an hour while its clocks go back an hour, or it restarts at once. A hold of a minute must be refused in the first
history, and should be captured in the second.

| Attempt | Result |
|---|---|
| The test stopped for 40 s and set the clocks back by a day | **That leaves a trace.** The date is almost a day behind the last entry's, which no history with right clocks shows. The stop's length is then unknown, so every hold from before it can get 503. That costs nothing while the clocks are right |
| A step back that is no longer than the stop | No trace. The date has moved forward, as in a shorter stop |
| The machine's monotonic clock runs on while only the process is stopped | A trace, unless every machine has rebooted. The witness notes the boot and the date, but not that clock |
| Doubt every hold after every full stop | Each power cut would then end all open holds, with right clocks too |
| Put captures off until an operator has checked the clocks | [Built](bugs/clocks-set-back-hide-a-full-stop.md), with the monotonic clock. Both histories get 503 |
| Ask the callers or the processor for the date | That is one more clock, and the fault is that most are wrong |

The limit is a step back of at most the stop's length, while no replica's stopwatch runs. The test must stop for as long as its clocks go back.

## A refund with no id, and a notice of its amount

A request for 300 is followed by a notice of 300. The notice is the request's own, and 300 have left, or it is another refund's, and 600 will have.

| Attempt | Result |
|---|---|
| The notice's time | A caller may ask the processor before or after the ledger, so either order fits both |
| The label that carries the ledger's id | It decides when it is there. Its absence says nothing, since a caller need not set it |
| Answer the notice with 503 | In the usual history no second notice ever comes, so the wait has no end |
| Demand an id in each request | That is exact, and open to any caller today. As a rule it would break those that ask the ledger first and set no label |

Nor can the money be kept from a payout alone. In the usual history nothing more ever comes, and the merchant's 700 are
its own, so any rule must let them be paid out after some finite wait. In the other history, delay the second notice for
longer than that wait, as a processor may. The ledger has then had the same input, and pays the same 700. A wait
therefore only narrows the gap, and it would refuse the rightful payouts of every caller who gives no id. Nothing is lost
by that payout: the second notice books a debt of 300, just as any refund does whose notice comes after a payout
(`NoticeOrderTest.aPayoutAfterAPresumedRefundIsOwedBackIfThatWasASecondOne`).

Moving nothing is right in the usual history, and the second notice puts the other right. The test looks only between the two notices.

A second reader, also a model, tried to refute this argument, which it had not written. **It stands.**

| Attempt | Result |
|---|---|
| Err the other way, and count both until something joins them | Nothing ever does in the usual history. The customer would keep 600 for one refund of 300, and could spend it |
| The request has moved its money, so is the balance of 700 not a missed write? | The notice got 200, so in the second history it is. But 700 is also what that history would show had the request's own notice come first, and no input tells which came |
| Stripe's running total, or its list of the charge's refunds | Either helps once both refunds exist, and the adapter uses both. The caller may not have asked the processor yet, and then both show one refund of 300 in both histories. The ledger's own format has neither |
| Healing has read all events up to now, and found no second | The same: nothing bounds the time between a request to the ledger and the one to the processor |
| The request got a made-up id, and the notice has another | A caller need not pass that id on, so the usual notice has another too |
| List each presumed pair as an exception | That decides nothing, and would list every ordinary refund with no id. The payment shows `presumed` |

The test's history is exactly the pair, since its notice has no time, label or charge. The argument does rest on one choice: that
a request with no id is accepted at all. Refusing those ends the pair, but breaks every released client that leaves the id out.

## A key that expired under 0.3.0

An old payment was made under a key that has since paid again, or under another key. A refund that names the key is in doubt in the first history, and plain in the second.

| Attempt | Result |
|---|---|
| The old journal record, or its id | In 0.3.0 neither has any part of the key. An id is a shard, a position and some bits of a time |
| The expired claim in the store's files, the log or a backup | Merges drop it and the log is cut. A backup need not exist |
| The test's two payments have the same accounts and amount | So do two months of a subscription under different keys |
| Refuse only on a ledger that has a payment whose key is unknown | That is exact, and narrower than refusing on all. But on such a ledger it refuses every refund and dispute by key for good, for the sake of callers who reuse keys. [Built](bugs/fact-goes-to-reused-key.md) for version 7 |

The test has exactly the pair: its key had expired before any later release saw it.
