# A client with one live node reported a 403 only at its deadline

**Found by** the tester of the regions, a model.

**How it showed.** With one node alive, a forbidden call asked the dead nodes until its deadline. The outcome, unknown with the 403, was right but late. Earlier releases do the same.

**Cause.** `Nodes.suffice` wanted rejections from two nodes, since one URL may lead to another cluster. The other clients had the same rule.

**Fix.** A ledger's 403 proves that the node knows the key, and roles and scopes never change. So in all three clients it counts as two rejections, and ends the call once no other node seems well. No later failure replaces it as the reason. Ending at once would also have been right, but a node that is well costs little to ask.

**Test.** `ForbiddenCallTest.theOnlyLiveNodesWordEndsAForbiddenCall`, and one like it in each of the other clients.
