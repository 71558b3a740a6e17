# The log that is kept for an absent voter

## Problem

A replica kept its log back to the last regular checkpoint but one, whoever lacked it. With the fault test's 1 MB between checkpoints, that is under four seconds.
A node that was cut off for 3.5 s had to copy two shards, and a copy confirms no answer until it has been compared. Another node was killed two seconds later, and those shards refused everything for 19 s.
A large shard has the same weakness with other numbers: a longer log, but a comparison that takes hours.

## Options

| Option | Outcome |
|---|---|
| Always keep the last 10 s of log | Not built. It needs the entries' ages, and costs disk while nobody is absent |
| The leader keeps what a follower lacks | Not built. The lead often changes during a fault, and the next leader would have dropped it |
| **Every replica keeps what an active voter lacks, up to eight times `checkpoint_log_mb`** | Chosen. Heartbeats already tell every replica how much each member holds, so no message changed. The archive has the same bound, so a disk needs no more room |
| Keep it for benched voters too | Not built. A dead node would then [cost every replica that much disk](bugs/log-kept-for-dead-follower.md) |

A voter is benched after 10 s of silence, which ends the rule's hold on the log. Safety does not depend on it, since it only puts off deleting.

## What it did to the tests

Five tests failed, since they had counted on a copy or on a short log. We then counted the copies that each test of consensus makes, with the rule and without.
**Five more still passed, and no longer made the copy that they are about.** All ten now outgrow the kept log or wait for the benching, and copy at least as often as before.
The 180 seeds of the suite's simulation make 92 copies, where they made 109.
