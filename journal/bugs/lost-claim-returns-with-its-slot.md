# A lost claim came back with its slot, and the key paid again

**Found by** seed 9210163 of `OldOrderSeedsTest.theLostReplicasClocksMayHaveBeenAhead`.

**How it showed.** A leader paid a key in one step as it was deposed, and its successor paid it again 2 ms later. The slot went to a second shard and on to a third, with the later claim. Release 0.5.0 then forced the
deposed leader, and the third shard too, which so lost that claim. The mending found the key tied to the surviving result, and left it. Much later the slot returned to the second shard, whose later claim won.
It had no result, so it lapsed and was renewed, and the key paid twice.

**Cause.** The mending gives a stray result a new claim only if the present owner has another. A former owner may have one too. Release 0.6.0 declines both those orders, but inherits such rows.

**Fix.** From cluster version 6, a claim does not lapse on a shard that has itself claimed and posted the same key and body within the window before it. It takes that result. The row has been read already, and only a lapse looks at it.

**Not chosen.** Giving every stray result a new claim would not help a mending that has ended. Nor would letting an arriving claim win over a former owner's, once the slot has returned.

**What that missed.** A look-up by the key found nothing, a lost claim of another body paid, and so did the same body once the slot had moved on to the result's shard. Scripts showed all three.
[The review of old losses](../reviewing-old-losses.md) ends them. The first fix stays for the time until the review reaches the key.

**Tests.** That seed, and the three tests of lost claims in `OldLossReviewTest`.
