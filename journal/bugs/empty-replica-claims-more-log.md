# An empty replica said that it had more of the log

**Found by** seed 92000622 of the losses, once the power failed beside an earlier survivor.

**How it showed.** A returning node met a survivor that had been forced twice and then given up, and took its lineage with an empty log. The present survivor lost power before it had won that node back.
Its next order was declined since that node "has more of its log", and an order there since it "holds nothing". Nothing was lost.

**Our first fix made it worse.** The empty replica agreed, and kept its lineage. In seed 93200054 a wrong clock had dated that lineage after the new order, so the replica then overruled the survivor, whose copy was the only one.
That was set aside for a lineage that nobody held. Stopping the node for the order and starting it afterwards, as the runbook said, had always done the same.

**Fix.** Such a replica takes the claimant's lineage before it agrees, as it already did for a leader. And a replica with neither an entry nor a leader never tells a forced copy to give way.
It still holds up an election of unsure voters, since no operator has then accepted a loss.

**Test.** `ReturningNodesTest.aNodeThatHoldsNothingButSuchASurvivorsLineageHoldsUpNoOrderAndUndoesNone`.
