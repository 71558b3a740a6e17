# `reconcile` took one charge for another

**Found by** the tester of connectors, a model.

**How it showed.** A customer was charged twice around midnight, and the second charge's events were dropped. Both days exited 0. So did a report that had only a charge of which the ledger had never heard.

**Cause.** All of a payment's charge rows were summed, and their ids were never compared with the ledger's.

**Fix.** If the ledger has an id for each of a payment's charges, a `charge` row with another id is missing in the ledger. A `charge_failure` row of a known charge needs that charge's own failure.

**Tests.** `JudgeTest.oneChargeIsNotTakenForAnother` and the one after it. Four tests of `ReconcileTest` gave their rows another id than their events, and now give the same.

**Cost.** A report's `source_id` must be right, if it has one. Among charges that the ledger knows, only the sum is compared, and so it is for a payment with a notification in the ledger's own format.
