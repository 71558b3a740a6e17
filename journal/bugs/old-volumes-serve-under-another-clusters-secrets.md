# Pods with an earlier cluster's volumes served under the new cluster's Secrets

**Found by** an independent tester (a model).

**How it showed.** Six pods were restored onto three, and later scaled up. The added pods got their old claims, became ready, and ran the old shard beside the
new one. Of 20 payments that they acknowledged, 15 were not in the ledger. Running pods also took another cluster's Secrets, and one volume of an earlier install
took over a new one.

**Cause.** Only the peer secret told clusters apart, and a pod takes that from the Secrets.

**Fix.** Each reading of a node's settings compares its cluster's id with that of any `map.json` beside an included file. So such a pod does not start, and a running
one keeps its secrets and says why. The handshake's proof also covers the id, for secrets that come by any other way. [The design](../belonging.md) has more.

**Tests.** `PodFilesTest.aVolumeRefusesTheSecretsOfAnotherCluster` and `MeshOverSocketsTest.handlesNothingFromANodeOfAnotherClusterThatHasItsSecret`.
