# Reviewing old losses

## The problem

Release 0.6.0 [declines](checking-an-order.md) the orders that made 0.5.0 pay twice, and finishes a mending that 0.5.0 began. We took a mending that had ended for history. But its rows can make this release pay.
Scripts of what the bug files had only reasoned about showed five faults, all after the upgrade (`OldLossReviewTest`).

| What the older release left | What 0.6.0 did |
|---|---|
| [A lost claim](bugs/lost-claim-returns-with-its-slot.md) in place of the one that has the result | Found nothing by that key. It paid again if the slot moved on to the result's shard |
| The same, with another body | Paid that body |
| A bare home whose [opening a rival had brought back](bugs/rival-brings-opening-back.md) | Paid the opening balance again. The runbook told operators to read each statement first |
| Keys that had paid twice, whose exceptions a later forced quorum lost | Listed one of eight |
| An opening balance that was paid twice | Listed nothing |

## The options

| Option | Result |
|---|---|
| One more special case where a claim lapses | The first had missed three neighbours, and cannot mend a look-up |
| Make the whole old mending due again at the upgrade | Not built. The shard would refuse everything while it walks a month of results, in a cluster that was serving |
| **Repeat that mending's walk over the results in the background, from cluster version 6** | Chosen. It is the same code, and needs no new rule in the log. From that version a move discards the target's stale claims, so what is tied stays tied |
| Also hold back renewals until the walk ends | [Built in 0.7.0](bugs/old-claim-pays-before-its-review.md). It covers neither a key with no claim nor the time before finalizing. Such a key is listed if it pays again |
| Let the walk give a bare home its definition | It cannot know the credit limit, and an operator may open the account first |
| **A bare home pays only with evidence that its shards hold no opening** | Chosen. It is exact from version 6. Only shards that an older release forced are searched, and only up to that loss |

The walk is repeated after any shard's forced quorum, since that may lose a claim or an exception. An exception that was closed stays closed. Keys are skipped once those of the loss have expired.

A shard that no older release forced pays one read when its leader starts. The walk has not been timed on a large shard.

## What the new story found

A story in which 0.5.0 ends its mending, moves slots on and is then upgraded under load failed 9 of 1,500 seeds, for a reason that needs no loss. A payer's sub-account retired while it asked its home for rights. The gateway repeated
that stale request thirty times and answered 503. It now repeats the payment, and 3,334 seeds pass. No seed of that story is known to need the review, so the scripts are its evidence.
