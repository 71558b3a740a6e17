# A slot's pause grew with its waiting notices

**Found by** an independent tester (a model). It is what [an earlier fix](tagged-early-notices-stall-growth.md) left.

**How it showed.** With 300,000 notices waiting under one tag, the tag's slot paused for 29 to 33 s in a growth.

**Cause.** Notices were packed only once the source had stopped serving. Unlike reservations they change, so a plain early copy could bring back one
that the source had since listed as unmatched. It would then be both listed and applied.

**Fix.** From cluster version 9, the source turns each key's notices into a **bundle** while it still serves, and packs it among the late reservations,
which are copied before the pause. Only a slot's owner sees a bundle, so the handover changes none. The owner opens one when a command touches its key, and
otherwise about 1,000 a second. A source that opens one packs an empty one with a later time, and the target keeps the latest, in whatever order pages come.
A target discards the bundles of a void attempt, as it does reservations.

| Option | Why not |
|---|---|
| Leave them for the janitor to pass on | Tried earlier: a payment missed an acknowledged refund |
| Serve at once, and fetch a key's notices from the old owner when it is first used | By reasoning: the payment path changes, and an arrival would no longer mean that the target has everything, on which a forced quorum relies |
| Copy into the target's ordinary rows, with a flag | By reasoning: the target may hold notices for the same key under a reservation, and the source's pause would still walk over every row |

**Figures.** Three one-core nodes on the benchmark machine grew from one shard to two, three times for each version, side by side. One caller paid the tag's keys in
turn, and each payment had its refund.

| | The longest pause | The caller's longest wait | The whole growth |
|---|---|---|---|
| Before | 28.6, 32.8 and 31.2 s | 29.1, 32.9 and 31.5 s | 44, 46 and 46 s |
| Now | 175, 157 and 186 ms | 1.2, 1.1 and 0.9 s | 54, 58 and 57 s |

We did not find out what the waits of a second were for.

**Test.** `MovePauseTest.aSlotsOwnPauseDoesNotGrowWithItsWaitingNotices`, `BundledNoticesTest` and `LostBundlesTest`. We planted four weakenings, and each fails some of
them: no empty bundle, the last to arrive wins, no discarding, and moving on with bundles unopened. The second passed until its test held the slow driver back.

**What went wrong on the way.** A page that reached the present gave a cursor at the present time, so over 1,000 rows of one log entry were read again until the clock
moved. The copy now ends at such a page.

**Cost.** Such a growth takes a quarter longer, and every move logs one more entry. A bundled notice is not listed as unmatched until it has been opened, which can be
minutes late. A command that touches a key with 20,000 bundled notices opens them all in one entry. Notices that come during the last few pages still pass over in the pause.
