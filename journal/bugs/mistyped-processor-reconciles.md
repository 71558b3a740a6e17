# A mistyped processor made any report match

**Symptom.** `reconcile --processor amce` exited with 0 although the report lacked a charge of `acme`.

**Cause.** The option leaves out the payments of all other processors, and nothing checked that any were left. A review of the code found this.

**Fix.** If neither the report nor the period has a payment of that processor, the command says so, and a report with rows does not pass.
`ReconcileTest.aMistypedProcessorHidesNothing` failed before the fix.
