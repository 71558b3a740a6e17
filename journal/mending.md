# Mending accounts after a forced quorum

**Problem.** A forced quorum loses the end of one shard's log, while other shards keep what followed from it. A lost join left
a sub-account out of its balance for good. A lost grant made every read of the account incoherent (503), and let the same
rights be spent twice. A lost retirement left a home using frozen sums of a part that took entries again.

| Option | Why not |
|---|---|
| Parts announce themselves all the time | A standing cost for every part, for a fault that most clusters never have; and a lost *part* cannot announce itself |
| Repair what the audit finds | The audit is useful because it shares nothing with the code that posts |
| A command for the operator | One more step to forget on the worst day |
| **The forced shard's janitor walks the other shards once** | Chosen |

**Choice.** Forcing already adds 2^20 to the term, so every later leader knows the count, and a register holds the count that
has been mended. For each part and link, `Remind` goes to the part and `Rejoin` to the home. Counters only grow, so the larger
memory wins: what one side has received counts as given, and the home borrows from `owed:` whatever no longer backs it. A link
stays frozen only if the part agrees in every figure; thawing one wrongly costs a read one more visit.

`ForcedQuorumTest` cuts logs at random and compares every account with the surviving entries. One seed in eight of the main
simulation mends again and again with nothing lost, to show that late and repeated steps are harmless.

## Lost claims

A claim could be lost while its payment survived on another shard, so a client's ordinary retry paid again. This was first
left to `verify`, on the wrong guess that a claim cannot be rebuilt since a result holds neither its key's slot nor its
fingerprint. But the order can be read back from its transaction, and the slot is the digest's unless the key has a tag.
Trying the slot of each account in the transaction missed tags such as `{basket-7}`, so a result now keeps the slot of a key
that is tagged for another shard. No other result grows.

| Option | Why not |
|---|---|
| Store the slot and fingerprint in each result | 18 more bytes on 106, for every payment of every cluster |
| A rebuilt claim that matches any body | Another body would get a replay, and not 422 |
| Rebuild in the background, as for accounts | Clients are retrying at the moment that the shard returns |
| **Make no claim until the other shards' later results have been read** | Chosen |

Log entries carry the count of forced quorums, so the first one after a force fixes the time of the last that survived, on
every replica and across crashes. Results are stored in order of claim time, so the search reads only what came later.
`LostClaimsTest` covers each kind of order, and `ForcedQuorumTest` sends every key again. Both fail without the change.
On three real nodes, all killed under load with one survivor's shard put back by 3 s and then forced, sending every key again
under 0.2.0 paid 729, 748 and 876 of about 12,000 twice. With the change, three runs paid none twice.

**Not mended in 0.3.0.** A tagged key that an earlier release paid. A second step that a node holds back from before the
failure until after the search. Lost steps of a move of slots.

## Held-back steps and lost moves

0.4.0 mends the last two. Each shard now puts up a **fence** before its results are searched, and answers a claim within it as lapsed.
The fence goes by claim time. Carrying the count of forced quorums in every second step would be exact, but costs every payment bytes;
the fence fails only if the lost leader's time was ahead of a survivor's by more than the whole outage.

For moves, the first plan was to compare the shards' slot maps and settle each dispute. On a small cluster every shard is forced at
once, and maps cannot say which of two owners is the later. So each side keeps a log of its moves, and a move that one side lacks is done
again under its old identity. The source keeps each home that it packed, since nothing else could tell its credit limit and debt.

`ForcedQuorumTest` now moves slots in half its stories. The first version failed 346 of 6,000 seeds. What they found:

- The driver took "no such move" to mean that it had ended, and told the target that it had everything. Keys then paid twice.
- A part that was lost came back in era 0, and its home ignored it for good.
- A target that had lost credits halted on receiving the home. The lack now goes on the link, where mending borrows it.
- One shard's mender could finish before another shard had received a home again. Menders wait until no shard is in doubt.
- Two lost moves of one source each waited for the other.
- An account whose creation was lost left a part on the shard that now owned its slot, with no home.

The main simulation then failed 3 of 60,000 seeds with nothing lost: a mender read the logs while a move was ending, and resumed it after
the slots had come back. The source now checks its own log when it is told to resume.

## Debt that two homes disagree on

A source that has lost a move acts as the home until its janitor has asked the others. What it borrowed meanwhile stayed on `owed:`,
but the true home never heard of it, and so never collected it. `ForcedQuorumTest` had not compared an account's debt with `owed:`.
Once it did, it failed within its usual 300 seeds.

The first plan was a new command that carried the balance of `owed:` to the home, with a comparison against late delivery. None is needed.
`owed:` shares its account's slot and only a home posts to it, so every other part of it is final. A rejoining part of `owed:` is now frozen with
the sums that it reports, and the home sets its debt from its own sums and the frozen ones. Anything repaid twice is paid back.

## Slots that moved more than once

That design matched whole moves between two shards. With frequent, overlapping moves on four shards, up to three of them forced, and
sometimes a second loss during the mending, 739 of 1,000 stories failed: 169 left a slot with two owners or none, 444 lost an account that
was opened after the force, and the rest had wrong or unreadable balances.

| Option | Why not |
|---|---|
| Forbid a second move until every replica holds the first | A survivor may be an old copy, and one dead node would stop growth |
| Give each slot to the target of the latest move that anyone remembers | The shards in between would keep no trace, and a second loss would then forget their keys |
| **Each shard catches up slot by slot, oldest move first** | Chosen |

A shard receives a slot that was sent to it after the last move that it knows, and gives up one that anybody received after that move.
The second rule bridges moves that both sides have lost. The rest followed:

- A lost receipt is copied again by queries alone, since the source may own the slots again, or be busy with another move.
- A shard that gives slots up while in doubt has too few claims for them. If its target then loses them too, it takes over that doubt.
- A part and its home take the later of their two eras. With nothing lost, neither can hear of a later one.
- Homes that arrived in a move which was never finished are given up during the walk.
- A shard in doubt opens no account, since the slot may be another's. That was a wrong answer with a single move as well.

Then none of 6,000 stories failed, but one of a later 3,000 did. A former home gave rights while in doubt, and they reached their part after the
mending, which left the account unreadable. A shard in doubt now gives no rights and opens no part either. One of the next
8,000 left rights on a part that stayed frozen, so that the whole balance could not be paid out. Such a part is now thawed. One of the next
10,000 paid a key twice: a shard that was forced again while in doubt forgot the slots that it had just given up. Each larger run has found
something, so more are likely at about that rate.

## What a paused node still holds

Claims had a fence, and openings and counters had none. By reasoning, a grant from before the loss could arrive after the mending. Stories now
pause a busy node across the loss and wake it afterwards. Of the first 1,000, over a hundred failed, with overdrafts, wrong balances and
unreadable accounts. Yields, gathers and the steps of a retirement carry the same kind of knowledge, so all are fenced alike.

| Option | Why not |
|---|---|
| Judge by the frame's stamp | A woken node may hear a new answer first, and then stamps old knowledge with a new time |
| Raise every link's era while mending | Knowledge of a link that was lost altogether has no era to be compared with |
| The author's count of forced quorums in each aid | Changes six released records, and every shard must keep every other's count |
| **Date each command that relays something, and refuse dates before the latest fence** | Chosen |

The date is a time that the node had seen before it began to ask, so it errs only towards asking again. A payment with no aids carries none. The target
of a move puts up a fence too, since a yield follows its home to a shard that may have been added after the loss.

Then 12 of 5,000 stories failed, and the ten that were looked at had paid a key twice. The shard that a claim named had itself been forced, and had lost the fence
that another shard had put up there. A forced shard now fences every earlier claim, whoever made it. A claim that was not lost is renewed, as any lapsed one is.

## Moves that 0.3.0 made

The hope was that these cannot be lost, since the upgrade stops every node. But nothing makes a replica catch up before the others are lost, and a survivor
may be an old copy, so its log can end before the upgrade. With such moves in the stories, 272 of 1,000 failed, and 119 of those left a slot with two owners.

0.3.0 kept one trace of a move: its starting time, on the target. That is enough for a **source** that has lost its side. A shard that received anything after the
doubted log ends has the later memory, so the shard in doubt gives up whatever that one had at the upgrade.

A **target** that has lost its side cannot be mended, as 0.3.0 kept no copy of the homes. Bare homes would have the wrong credit limits. So the shards name each other in a
circle, the doubt never ends, and an exception names the slots. The first rule looked for slots with no owner. It missed those that had gone on to a third shard, which a
node with an old map can never find.

A run of 162,500 stories of all four kinds then failed four. One left such a circle unnamed. In three, a slot came back to a former home whose part of `owed:` had not yet
rejoined, so the debt was never set from it. Each larger run has still found something.

## Exact, in 0.5.0

Testers broke both uses of the clock that the sections above rely on: the start of the search, and the end of the fence. The search now starts at a time that is known
to be committed, and a fence is a password. `docs/internals/loss-recovery.md` describes the result, and `bugs/` has each story, starting with `forced-old-leader-pays-twice.md`
and `fence-passes-later-clock.md`.

| Option for the fence | Why not |
|---|---|
| The claiming shard's count of forced quorums in each second step | Rival survivors have equal counts, a restore resets them, and it covers only claims |
| Fail all of a gateway's work when it hears of a fence | A step that tolerates a failure would go on with what it knew |
| **The receiving shard's password, once in each frame** | Chosen. A cluster that was never forced sends nothing |

The whole-node seeds with a loss had checked only sums and balances. They now send every key again, run the audit, and restore a backup from the middle of the mending.
