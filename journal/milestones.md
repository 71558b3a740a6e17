# Declining a copy that lacks a milestone

## The problem

Release 0.5.0 forced any copy, and tried to repeat the moves and undo the rival survivors that it had missed. Each patch showed a further case, and four were left as expected failures. Each needed a lost move or a lost forced quorum.

## The options

The figures came from a prototype: a model of three shards, one key and one moving slot, in which every state was searched.

| Option | Result |
|---|---|
| One epoch for each shard, and lost moves are repeated | It holds for one loss. With two, an opening balance is lost, within 1.8 million states |
| Three voters before a forced shard serves | No more exact, and a lone survivor would never serve |
| An offline recovery into a new cluster | About 3,300 lines fewer and 1,000 more, but it stops every shard |
| Decline a copy that lacks a milestone, and mend only claims and counters | No fault in 37 million states with two losses and a move, or in 11 million with three. Each of 18 weakenings gave one |

We built the last. The old repairs are frozen, and finish what an older release began. The model has no spending rights, second move, restore or upgrade, so `JudgedStory` crosses all of those with three or more losses.

## What our first version got wrong

| Fault | Found by | The rule now |
|---|---|---|
| A committed tail was cut, because its key's slot had arrived in another copy's tail, and only committed rows are asked | 3 of the first 800 seeds | Such a copy vouches for no claim, and searches all of history |
| A deposed leader paid a claim of its successor, and the key paid again | 1 seed in 70, once such a leader could get later frames | The tail is cut there. The first two fixes missed a claim of its own, and a handover in the same entry |
| A deposed leader [paid both a claim and its renewal](bugs/tail-pays-a-claim-and-its-renewal.md) | 1 of the first 25,000 stories of the long run | A tail is compared with itself too |
| An old refusal whose claim was lost [cut a committed tail](bugs/old-refusal-cuts-committed-tail.md) | 1 of the first 75,000 | It is no evidence |
| A whole copy was declined, since a new move's homes passed for those of a wider move that an older release had lost | 1 of the first 100,000 | A named handover accounts for its own homes |
| Trying out a deposed leader's entry of 0.3.0 threw, since it was asked for the funds of an account of which it had only a part | 1 of the first 100,000 | A part never acts as a home. Only what threw has changed |
| An unfinished move of 0.3.0 [cut a committed tail](bugs/old-move-cuts-committed-tail.md) | 1 of the first 125,000 | Its source is asked for the claim |
| A deposed leader opened an account in another currency, and the balance added both | A tester, a model, on real nodes | The tail is cut at a row that another shard has differently |
| A claim that was rebuilt without its tag hid the key's renewal after a second search, and the key paid again | 1 seed in 10,000 after an upgrade | It follows the renewal |
| A restored shard never ended a new doubt | 15 of the first 800 | Its janitor looks again whenever it is unsound |
| A paused node told of a lost forced quorum, and no copy could be forced again | Seeds | That needs the password |
| A shard's lost nodes returned after its copy had answered, with a move that the forced shard lacked | Whole nodes, 2 seeds in 1,000 | The mending checks the milestones again, and refuses |
| Moves and forced quorums from before version 6 have no names. That gave two owners, second openings and a second payment | Seeds after an upgrade | The upgrade names old forced quorums. An old move must be known to be committed. The walk gives up stray homes |
| A new home [lost an old mending's word](bugs/lost-mending-of-an-opening.md) of a lost opening | 6 of 800 after an older order | It repeats that mending's checks. We first checked every account, which that bug's file had already shown to pay twice |
| A step that discards claims read any number of expired rows | Bare shards' bound on an entry's work | A read says where the step stops |

The seeds had passed for thousands of runs before a deposed leader was given frames that followed its successor's entries. We had wrongly guessed that it could get only earlier ones.

## Weakenings

We planted 20, one at a time, and ran up to 600 seeds of one kind on each.

| Caught by | Weakenings |
|---|---|
| Seeds, within 30 | A copy may lack a handover, an arrival or a forced quorum. No fences. Serving before the search. No walk. A search from the log's end |
| Seeds, within 500 | Only a finished arrival is evidence. A search notes no forced quorums. Leaders are not judged. Notes need no password. Pages are not counted. No search after an arrival |
| Only scripted tests | A handover is named by its move. A forced quorum records no others. A target keeps copied claims. No search for slots that were handed over. Serving before the walk. A target does not walk. A source does not search first |

No test caught the last at first, and we guessed that older guards made the rule redundant. They hold back only slots that the source still owns. A deposed leader may have handed slots over
while its successor served them, and then a key pays twice if the move is faster than the search. In the stories the search is short, so `MilestonesTest` stalls it. The source and the
move's driver each enforce the rule, and either passes that test alone.

## The long run

The aim was 50,000 new seeds of each of the five kinds. We ran 26,500 of each, since the machine was shared, and only the last 1,500 on the code with every fix. The whole aim costs about 400 core-minutes.

| Seeds of each kind | Commit | Failures | Fixed by |
|---|---|---|---|
| 7000000 to 7004999 | 27cf8365 | 7001303, with no moves, paid twice | ef2eca76 |
| 7005000 to 7009999 | 27cf8365 | None | |
| 7010000 to 7014999 | ef2eca76 | 7011579, after an upgrade, never ended its mending | 439d91cf |
| 7015000 to 7019999 | ef2eca76 | So did 7015240. After an upgrade 7019048 threw, and after an older order 7019708 declined a whole copy | 439d91cf, f0d00d92 |
| 7020000 to 7024999 | 439d91cf | 7022178, after an upgrade, cut committed entries. So did 7020532 and 7021771, after an older order | df3cdcfa for the first |
| 7025000 to 7026499 | df3cdcfa | None | |

Seven of the eight failures needed an older release's entries, and their rate did not fall during the run. So those two kinds probably hold more.

**Seeds 7020532 and 7021771 were the test's fault,** though we first listed them as a loss. Release 0.5.0 forced a copy that lacked a payment, and the key's shard lost the claim and rightly found no result.
No other shard learned of that forced quorum. After the upgrade a rival copy with the payment in its tail is obeyed. Its check finds no claim and cuts the tail, at an entry that had once been committed.

| Option | Result |
|---|---|
| Keep the entry, since a missing claim proves nothing here | The same evidence comes from a deposed leader's entry. Either way the key is free until the mending ties it again, so a retry can pay beside the entry. It also brings back a payment of which look-ups have said 404 |
| Decline such a copy | It passes the old test. But the operator must then restore every shard from a backup, to avoid cutting entries that are already lost |
| Cut, as now | The missing claim shows that the shard last served without the entry, and so without every later one. Nothing is lost that the first order had not lost |

We kept the product, and the test now demands every committed entry that the shard still had. Both rejected options come from reasoning alone.

## What it costs

This is what came of the first order after each loss, in seeds 7005000 to 7009999. The stories pick old copies on purpose and time their losses at milestones, so these are no forecast for a real cluster.
They also demand that copies which lack no milestone are obeyed.

| Kind | Orders | Obeyed | Lacks a forced quorum | Lacks a handover | Lacks an arrival, or proof of an old move |
|---|---|---|---|---|---|
| No moves | 20,039 | 65% | 35% | | |
| Growth | 19,921 | 38% | 39% | 13% | 10% |
| Moves anywhere | 19,887 | 38% | 39% | 13% | 10% |
| After an upgrade | 19,888 | 37% | 35% | 13% | 15% |
| After an older release's order | 20,119 | 40% | 43% | 8% | 8% |

In all, 56% of 99,854 orders were declined.

- Release 0.5.0 obeyed all of those. The operator now needs a later copy, or a backup.
- A copy with an arrival in its tail searches every retained key.
- No order is obeyed while an older release's mending has yet to repeat a lost move.
- A move takes one more read and one more log entry for each 1,000 claims that its target already has in the slots, and at least one of each.

## Who remembers each milestone

| Milestone | Who remembers it, and from when |
|---|---|
| A handover of slots | Their target, from the first page that it is sent after the handover |
| An arrival of slots | Their source, once it begins to end the move |
| A forced quorum | Every shard to which slots have begun to move or that has had some, before any mending searches it. One that is forced with it or after it records it in its own first entry |

A handover or an arrival from before cluster version 6 counts only if the copy knows it to be committed. Release 0.3.0 kept only the time of each arrival, so a copy that owns slots must know that it is later than all of those.

## Moves that were under way

No new move begins until the mending has ended. One that was under way starts again, since either side may have lost some of its steps.

- A source that was forced ends its search before it sends anything more. It also searches for the slots that it has handed over.
- The target discards the claims that it had copied, and takes the slots only once it holds every page of one attempt.
- A target that was forced searches again when the slots have arrived. One whose source was forced does step 2 as well.

The cluster map may keep a move that both sides have lost. Once the shards are mended, their leaders move the slots to where the map has them. They do the
same in a ledger that was restored from a backup taken while slots moved. `verify` exits 3 until then.

## Orders that an older release obeyed

Releases before 0.6.0 forced any copy. If one of their mendings is still due after the upgrade, it also does these things, which take long on a large ledger.

- It first repeats every lost move that some shard remembers. Until then the shard lacks milestones, so any further order is declined.
- It lets a moved account be opened again if its opening balance was lost. Every later mending of that ledger checks its own accounts for this too.
- It ties each of the shard's results to its key again, unless the other shards show that no other survivor was forced before it. If the key has meanwhile paid or been refused
  on another shard, both outcomes stay, and `payledger exceptions` lists a `contradiction`. Reverse or refund the payment that is not wanted.

A copy whose log ends before the upgrade is mended in the same way, if an older release has forced any other shard.
