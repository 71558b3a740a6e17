# A client with one live node reports a 403 only at its deadline

**Found by** the tester of the regions, a model. **It is open.**

**How it showed.** With one node alive, a forbidden call asked the dead nodes until its deadline. The outcome, unknown with the 403, was right but late. Earlier releases do the same.

**Cause.** `Nodes.suffice` wants rejections from two nodes, since one URL may lead to another cluster. The Python client has the same rule.

**Proposed fix.** A ledger's 403 proves that the node knows the key, and roles and scopes never change. So `Call.tryAgain` can end at once on it, and so can the Python and TypeScript clients. There was no time to make it and test it again.

**Test.** `ForbiddenCallTest.theOnlyLiveNodesWordEndsAForbiddenCall`, a known issue.
