# `keys revoke` noted a revocation that was refused

**Found by** a developer, a model, by reading. No release had it.

**How it showed.** Revoking the only admin key got 422, and left `revoked-key` beside `cluster.json`. A later forced quorum would have turned `root` off needlessly.

**Cause.** The note is written first, since a revocation may hold though its answer is lost, and nothing took it back.

**Fix.** The command removes a note of its own writing when the client says that no attempt had effect.

**Test.** `RescueKeyTest`, on real processes.

**Cost.** None.
