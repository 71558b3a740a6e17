# One bad archive undid a takeover's fence in the others

**Found by** a reader, a model, who compared `TakeOver` with `OrderClaim`.

**How it showed.** In three ways, each with two archives of which one failed.

- One archive took no write, so the claims were withdrawn from all. With `--old-cluster-is-gone` the restore then went on, and even the archive in reach was not fenced.
- The old cluster was seen to upload, but the withdrawal failed, and its `IOException` replaced `Declined`. That option then overrode a cluster that was known to be alive. A failure to read one archive hid uploads to the next in the same way.
- A withdrawal stopped at the first archive that failed, and left the claims in the later ones.

A takeover also wrote its withdrawal into a bare mount point, which had been [fixed for orders](order-claims-in-bare-mount-point.md) alone.

**Cause.** Each loop over the archives ended at the first exception, and the option was applied to the takeover as a whole.

**Fix.** Every step of `Fence` tries each archive before it fails, and an objection outranks a failure. The option excuses only the archives that failed, so the others are still claimed and watched.
A failed withdrawal never replaces its reason. The command tries it once more, and then says that a claim may be left.

**Tests.** These failed first: `RestorePurposeTest.theOperatorsWordStandsInOnlyForTheArchiveThatCannotBeClaimed`, and in `TakeOverTest`, `aFailedWithdrawalDoesNotHideThatTheOldClusterUploads`,
`anArchiveOutOfReachDoesNotHideUploadsToAnother`, `aWithdrawalGoesOnPastAnArchiveThatRefusesIt` and `aWithdrawalIsNotWrittenToABareMountPoint`.

**Cost.** One more listing of each archive in each step.

**What is left.** An archive whose origin, notes of moves or earlier claims cannot be read when the takeover begins gets no claim, even if it would take one. The takeover is refused unless it has that option.
