# One dead node at the cut-over keeps the ledger down

**Found by** the tester of the import, a model. **It is open.**

**How it showed.** One of three nodes was killed before `finish`, which exited with 0. The others served nothing until it was started. Two or three nodes that lost their data while they waited stopped copying, and then waited for a majority until they got their directories from `init` again.

**Cause.** A new shard starts only with all its founders, and `finish` knows nothing of the nodes. A waiting node has no port, so `status` cannot show it. A lost disk takes `awaited-import` with it, so that node starts as an ordinary one.

**Proposed fix.** Each waiting node writes the time to `import/node-N` in the archive every few seconds, and a real `finish` refuses unless every founder's note is fresh. The guide now says to check the nodes first. There was no time to make it and test it again.

**Test.** `CutOverTest.nodesThatAreDownAreARefusal`, a known issue.
