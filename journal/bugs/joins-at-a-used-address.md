# A join at a used address crowded a zone, or waited ten minutes

**Found by** an independent tester (a model).

**How it showed.** A machine that joined in one zone, at the address of another zone's only node, gave its own zone two of three replicas. And a pod whose volume was
lost between its join and its start could not join again for ten minutes.

**Cause.** A newcomer took the place of any silent node at its address, without the check of zones that other rebuilding has. A node that had yet to start kept its
address until it was given up.

**Fix.** A silent node of another zone keeps its place unless the zones can spare it. A silent node that joined with a token and never started is removed by the next join
at its address.

**Tests.** `SuccessionTest.aNewcomerAtTheAddressOfAnotherZonesOnlyNodeDoesNotCrowdItsOwn` and `JoiningTest.aMachineThatIsLostBeforeItStartsDoesNotKeepItsAddressFromTheNext`.
