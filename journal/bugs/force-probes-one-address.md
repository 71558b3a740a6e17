# `force-quorum` overruled running nodes whose name had a second address

- **Found by** a reviewer of 0.5.0, a model.
- **How it showed.** The first address of each peer's name refused connections, and the cluster served through the second. A node that was cut off was forced with no `--gone`. An account paid its
  whole balance on each side, and the majority's payment was then set aside. The same happened when the map's address refused and `peer_overrides` had the working one.
- **Cause.** The nodes try every address of a name, and the overrides. The command tried the first address only.
- **Fix.** Both now use `Address.resolveAll`. A node has stopped only if every address refuses on both ports, and no override leads to anything. An override is often a tunnel, which can pass a refusal on
  only by closing the connection, so that counts as a refusal there. One that holds the connection, or is silent, needs `--gone`.
- **Test.** `LivenessTest` and `ForcedQuorumOrdersTest.aNodeThatAnswersOnlyAtItsOverrideNeedsTheOperatorsWord`.
- **Cost.** The command waits up to 2 s for each silent address.
