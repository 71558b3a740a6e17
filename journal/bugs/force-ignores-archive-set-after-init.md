# A forced quorum ignored an archive that was set after `init`

**Found by** an independent tester, a model.

**How it showed.** The survivor was down when the archive was set, and was forced with a `map.json`. Twenty archived payments were lost without a word.

**Cause.** A map with no archive was taken to mean that there was none.

**Fix.** Any map but `cluster-map.json` needs `--archive LOCATION` or `--archive none`, and the command says when it reads no archive. See [the design](../forcing-and-the-archive.md).

**Tests.** `LastCopyTest.theLastCopyNeedsTheOperatorsMapAndThenServes`.

**Cost.** Procedures that give such a map must add the option. A `cluster-map.json` that missed the change still misleads.
