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

## Making every new key wait: built, and dropped

A key that is left with no claim pays again if it comes before the review reaches it. Its result is stored under its claim's time, which is lost, and a record has only a prefix of its key.
So nothing but a walk over all the forced shard's results tells it from a new key. **Until one has ended, either every new key waits, or that one pays.** No rule can refuse only the keys that are affected.

[The patch](trials/wrong-answers/review-wait.patch) chose the wait. A shard that went straight to version 7 with an older release's live fence made no first claim, until its janitor had seen every review end.
A check in the gateway would not have done, since a payment that takes one step needs no password.

- `aKeyThatIsLeftWithNoClaimDoesNotPayAgainBeforeTheReview` passed.
- Nine of the 14 stories in `OldOrderSeedsTest` failed, in 379 seeds, each with 503 for a new key. They demand that a ledger serves while it is reviewed. Some others may only have lacked the rounds of the janitor that end the wait, which was not looked into.
- It stopped every shard for the walk of one, and for as long as any shard was down or unmended.
- It did not close the hole. The same key pays again at any time before `finalize`, when no review can run, and an operator may stay there for weeks.

To keep it we would have had to teach those stories to wait. The key is still listed if it pays again.
