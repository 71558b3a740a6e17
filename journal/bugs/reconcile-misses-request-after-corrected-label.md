# A corrected label never reached the journal

**Found by** an independent tester, a model.

**How it showed.** A refund's label was corrected to an id that was recorded only later. The money was right, but
`reconcile` called that refund missing from a right report. No release had this.

**Cause.** Under [the rule for labels](../refund-labels.md), a label that changed no match yet left no record, and
`reconcile` learns labels from the journal.

**Fix.** A notice is recorded whenever it brings a new label, or changes which is the latest.

**Test.** `NoticeOrderTest.theJournalShowsEachNewLabelOnce`.

**Cost.** One record with no entries for each such edit.
