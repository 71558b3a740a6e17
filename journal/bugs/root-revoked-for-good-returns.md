# A 503 said that the root key was revoked for good, and a forced quorum brought it back

- **Found by** a tester of the fixes to API keys, a model.
- **How it showed.** Root was revoked while a node was down, and the 503 said that it could change nothing. That node was later forced, and
  the key paid.
- **Cause.** No surviving disk knew of the revocation, and the root key was never turned off, since the operator would have had no way in.
- **Fix.** The command gives the operator [a new key](force-leaves-no-admin-key.md), so root can be turned off like the rest. It stays on only with evidence
  that it was never revoked. The survivor must know of no other admin key, without which root cannot be revoked, and the operator must have shown root to the command.
  `keys revoke` notes beside `cluster.json` that the key in that file no longer counts.
- **What stayed in 0.5.0.** Let the survivor miss both the admin key's creation and the revocation, let that be sent without the operator's directory, and let the
  operator then show the revoked key. Every disk and every input is now the same as in a cluster that only ever had root. There root must work, since the scripts that follow
  0.4.0's runbook go on with it. Such a revocation never got 200, unless the survivor had left the cluster or runs on an old copy of its disk. Refusing revocations
  while a node is down would not cover those two, and would keep a leaked key working for certain.
- **Test.** `KeysAfterLossTest.theRootKeyStaysRevokedThoughTheSurvivorNeverHeardOfThat`, and `RescueKeyTest` on real processes.
- **Fix in 0.6.0.** Two histories that look alike need different answers only if root must work in one. It need not, since the operator has the printed key. So root now goes off
  with the other keys, and the guess from the operator's key is deleted, with the note beside `cluster.json`. We considered keeping root on where the survivor can prove that it was
  a member all along on a disk that never went back. That is a third special case, and a survivor that has rebooted could not prove it.
  `AdminKeyAfterLossTest.rootGoesOffWithTheOtherKeysThoughNoOtherAdminKeyIsKnown` shows it.
- **Cost.** Where root is turned off, its holders get 401 until the operator turns it on with the new key.
