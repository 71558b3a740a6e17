# A takeover trusted the archive's end

**How it showed.** A takeover exited with 0 and lost everything after the archive's end, if the archive had been put back in time, or if the cluster had moved to another while it was down.

**Cause.** Such an archive is byte for byte that of a cluster which died earlier. No check of the archive can tell the two apart.

**Fix.** A takeover prints the source's end, and needs `--accept-loss-after TIME`. It is refused before any claim if the source ends before that time. An earlier time passes, so that a script can give the start of the outage without a first run.

**What was ruled out.** Demanding `--as-of` would turn off the checks for gaps and later clusters. Demanding both options adds nothing, since `--as-of` already says what is given up. A copy stops nobody and loses nothing, so it needs neither.

**Tests.** `DamagedSourceTest.aTakeoverAfterAMoveThatLeftNoNote…` and `aTakeoverFromAnArchiveThatWentBackInTime…`.

**Cost.** Scripts must add the option. It recovers no data, and an operator who gives the offered time unread loses as much as before.
