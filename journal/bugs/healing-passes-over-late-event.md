# Healing passed over a late event without a word

**Found by** a developer, a model, who had listed it as a known issue.

**How it showed.** An event in the ledger's format that was listed over 12 hours late raised no exception if its key had expired, or had not paid in time.

**Cause.** A sweep cannot tell a late event from one that an earlier pass has dealt with, and assumed the second.

**Fix.** The event's day is listed as a `healing_gap`. The first fix listed the event itself as `unmatched` if its key had not paid. Its tester, a model, stopped a ledger for 26 hours, and another pass then applied an event that was listed as having moved nothing. Remembering every event that was read would be exact, but shard 0 would have to keep a month of them.

**Tests.** `LateEventsTest.aLateEventWhoseKeyHasNotPaidListsItsDayAndIsNotCalledUnmatched` and `aLateEventWhoseKeyHasExpiredMovesNothingAndListsItsDay`.

**Cost.** At first, events that had been healed in time [listed their days too](healing-lists-a-false-gap.md).
