# Imported records dated at midnight fell into the month before

**Found by** an independent tester (a model), on real processes.

**How it showed.** Charges dated `00:00:00Z` on the first were missing from that month's trial balance, statement and export, and were in the month before.

**Cause.** The API's periods leave out their start and include their end, and the commands turned a date into exactly midnight. Live payments almost never meet that microsecond.

**Fix.** For such bounds, a date now means the microsecond before midnight, as it already did in the console. `reconcile` has the opposite bounds, and is unchanged. The manual states the bounds for zoned times and the API.

**Test.** `TimesTest`.

**Cost.** A command that is given a date reports a time one microsecond earlier.
