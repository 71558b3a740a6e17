# The archive held the key to a join token's private key

**Found by** an independent tester, a model.

**How it showed.** A token's seal was in the archived log in plain text, even after its revocation. With it, an expired token's file gives a private key for TLS.

**Cause.** The seal was random, so shard 0 had to keep it.

**Fix.** It is derived from the cluster's secret and the token, and the ledger holds neither. A token that has a stored seal still gets that one.

**Tests.** `JoiningTest.theLedgerDoesNotKeepATokensSeal`. `JoinTest` joins real nodes with tokens.

**Cost.** Until `finalize` the seal is stored as before, since a node of 0.6.0 may admit the machine. Older archives keep their seals.
