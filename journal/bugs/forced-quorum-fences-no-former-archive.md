# A forced quorum fenced only the present archive

**Found by** a developer (a model), and listed as open in [an earlier entry](takeover-claims-no-former-archive.md).

**How it showed.** A cluster left an archive that was down, and moved once more. After a forced quorum the first archive had neither a note of the move nor a fence, so nothing stopped disks from before the move.

**Cause.** `ForceRequestFence` took one archive.

**Fix.** It follows the map and the notes back, and fences and watches each former archive that answers within 4 s, while it waits in the present one. The command names each that does not.

**Tests.** `FormerArchivesTest`, which failed first.

**Cost.** Up to 4 s in each of the command's two steps, for an archive that hangs.

**What is left.** A former archive that is down cannot be fenced. Waiting for it would make a forced quorum impossible once it is lost.

**What failed.** We also had `--archive none` watch the present archive after its fence. It was then declined beside an old leader that the fence had stopped, which a test forbids, since that option is the operator's way past the archive.
