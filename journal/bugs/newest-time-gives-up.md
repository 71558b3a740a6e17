# A restore of the latest time found none, though earlier times were sound

**Found by** seed 104200754, which loses every machine amid forced quorums.

**How it showed.** The archive's last moments mixed two lineages, and were rightly refused. The restore then failed, and only `--as-of` could have reached the seconds before the losses.

**Cause.** The search goes back to where the offending chunk began. A checkpoint's first chunk was taken to begin at time 0.

**Fix.** It begins no earlier than its checkpoint.

**Test.** That seed, on the commit that it was found on. No scripted test has it.
