# A damaged file in `--work` lets the user neither finish nor reopen

**Found by** the tester of the import, a model. **It is open.**

**How it showed.** With a damaged or truncated file, `finish` exited with 3 and said to keep the old system closed. With a flipped bit a second run did the same. Nothing had been published.

**Cause.** `decided` is saved before the stores are settled and verified, and every exception gives exit status 3.

**Proposed fix.** Settle and verify first, and save `decided` just before the final note. Before that, a damaged store is a refusal that says to begin anew with an empty `--work`. There was no time to make it and test it again.

**Test.** `CutOverTest.aDamagedWorkDirectoryIsARefusal`, a known issue.
