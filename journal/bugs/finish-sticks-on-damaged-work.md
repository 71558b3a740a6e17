# A damaged file in `--work` lets the user neither finish nor reopen

**Found by** the tester of the import, a model.

**How it showed.** With a damaged or truncated file, `finish` exited with 3 and said to keep the old system closed. With a flipped bit a second run did the same. Nothing had been published.

**Cause.** `decided` is saved before the stores are settled and verified, and every exception gives exit status 3.

**Fix.** `decided` is saved just before the final note, and any failure until then is a refusal. Damage to the small file that holds `decided` itself still gives 3, since nothing then tells whether the note is on its way.

**Test.** `CutOverTest.aDamagedWorkDirectoryIsARefusal`.
