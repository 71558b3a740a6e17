# Healing listed two needless gaps, and waited for fast clocks

**Found by** the developers, models. The manual admitted all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every restore, and every forced quorum of shard 0, listed a gap for Stripe's connected accounts | The ledger cannot tell whether it has lost any | It asks Stripe whether any account is unread | `StripeHealingTest.butOnlyIfStripeHasOneThatIsNotRead` |
| A day was listed though its events were applied, after 100,000 dropped webhooks in a month | The sweeps' memory was 256 registers, which stay in memory | From cluster version 9 it is 65,536 rows on disk | `LateEventsTest.anAppliedEventIsNotListedThoughVeryManyWereDroppedBeforeIt` |
| With clocks over 12 hours fast and no `Date` header, events waited for a sweep | The thorough pass rereads only 12 quiet hours | While it finds nothing, each sweep rereads its own ages | `LateEventsTest.clocksThatAreOverHalfADayAheadOfAListWithNoDatesDelayNoEvent` |

**Turned down.** Letting the thorough pass reread further would give an old event a second day of waiting, or a reused key's payment. The sweeps have the rules against that.

**Cost.** The second limit has only moved, to about 30 million. A list with no dates that has been idle for a month gets about 60 more requests every five minutes. An account that was lost and has also left the platform is no longer
hinted at. The fault test used to demand the first gap, and now forbids every one.
