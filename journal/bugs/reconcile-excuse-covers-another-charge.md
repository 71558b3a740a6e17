# `reconcile` let one charge's excuse cover another's missing or repeated row

**Found by** a tester of recent fixes, a model. Its fixer found the cases at a period's edge, by dropping and doubling each row of 87,616 small reports of two charges.

**How it showed.** A debit that was under way before the period bounced in it, and a card paid instead. The report passed without the bounce's row, or with the card's row twice. A charge that was heard of at an edge could hide such a row too.

**Cause.** [The excuse of a charge that is booked late](reconcile-slow-charge-booked-late.md), like the older ones, looked only at the sum of all of a payment's charges.

**Fix.** Where the facts and the rows name their charges, each charge must match or have its own excuse. One that is booked late needs exactly one `charge` row of its own. A charge has at most one `charge_failure` row, and then nothing is left of it.

**Tests.** `JudgeTest.aDebitThatWasUnderWayExcusesOnlyItsOwnRow`, and the two after it.

**Cost.** A row that is booked late and names no charge, or whose notice named none, differs as it did in 0.4.0.

**What stays.** Charges with no ids are still summed. A failed debit may have no rows at all, so if one of its two notices came within `--lateness` of an edge, a report that lacks its only row is excused.
