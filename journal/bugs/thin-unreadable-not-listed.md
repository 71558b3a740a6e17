# A thin event whose object could not be read was not listed

**Found by** the tester of clients and connectors, a model.

**How it showed.** A thin event's refund had a label that is no valid id. The answer was 400, the merchant kept the money, and no exception said so.

**Cause.** A refused event was listed only if it held its object.

**Fix.** So is one that names it.

**Test.** `StripeLookUpsTest.aThinEventWhoseObjectCannotBeReadIsListed`.

**Cost.** None.
