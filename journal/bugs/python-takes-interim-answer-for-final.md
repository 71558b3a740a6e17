# The Python client took a gateway's `100 Continue` for the answer

**Found by** an independent tester, a model.

**How it showed.** A payment was made, but stayed unknown.

**Cause.** It read only one head. So did Java's streams, which fell back on batches.

**Fix.** Both read heads until the status is 200 or more.

**Test.** `NetworkScenariosTest.aClientPassesOverAGatewaysInterimAnswers`.

**Cost.** None.
