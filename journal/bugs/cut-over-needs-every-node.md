# One dead node at the cut-over keeps the ledger down

**Found by** the tester of the import, a model.

**How it showed.** One of three nodes was killed before `finish`, which exited with 0. The others served nothing until it was started. Two or three nodes that lost their data while they waited stopped copying, and then waited for a majority until they got their directories from `init` again.

**Cause.** A new shard starts only with all its founders, and `finish` knows nothing of the nodes. A waiting node has no port, so `status` cannot show it. A lost disk takes `awaited-import` with it, so that node starts as an ordinary one.

**Fix.** `finish` offers the final states to the nodes, and decides only once each has reported that it holds them ([why](../moving-in.md#deciding-last)). A node that is silent for 20 s is a refusal.

**Tests.** `CutOverTest.nodesThatAreDownAreARefusal` and `oneNodeThatIsDownIsARefusalAndTheImportGoesOn`.
