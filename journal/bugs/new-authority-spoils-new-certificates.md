# A change of authority spoiled new nodes' certificates

**Found by** an independent tester, a model.

**How it showed.** With a new authority at the top of `ca.pem`, `cluster add` exited with 0, and wrote a certificate that failed every handshake.

**Cause.** The file's first certificate was named as the issuer, while `ca.key` signed.

**Fix.** The issuer is the certificate whose key that is. If there is none, the command asks for `--certificates` before it changes the map.

**Test.** `AuthorityTest.whileTheAuthorityIsBeingChangedTheOneWhoseKeyIsHereSigns`.

**Cost.** None.
