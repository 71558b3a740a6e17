# A checkpoint in the archive held a row that only its uploader had

**Found by** the developers, who had listed it as a known issue. Reading it again showed two ways that need no forged file.

**How it showed.** A restore gave a balance of 500 for 1,000, or a transfer that was no longer reversed.

**Cause.** An uploader asked only whether its own sums had failed since it started.

- A row that its shard had made wrongly adds up. The digest exposes it with the next entry, but the upload went on.
- After a restart, a replica with a wrong row has no proof, but no fault either, so it uploaded.

**Fix.** [Earlier attempts](background-work-reads-one-replica.md) read the whole shard again. This one joins checks that are made anyway.

| Step | Shown by |
|---|---|
| The files hold what the store was given | The proof. An uploader with none declines if another voter has one |
| The shard wrote what another replica's did | That replica has the same digest at a later time, before anything is uploaded |

**Built and taken out.** A sum of hashes on the shard's side and on the store's made the old test pass, since that test writes behind the shard's back. It caught no fault of memory, and a second reader
said that it only fitted the test. So that test is still expected to fail.

**Tests.** `UntriedRowsTest.norOneThatItsShardHasMadeWrongly` and the one after it. Three older tests there had relied on the second way to get a wrong row into the archive.
They now keep the sound replica without a proof during that upload, and assert what they did before.

**Cost.** An upload begins up to a second later.

**What is left.** The limits of any proof, such as a file that is rewritten with valid checksums. And while no running replica has a proof, as after a restore or an upgrade, one uploads without.
Waiting for its full check would leave a large ledger with no checkpoint for days.
