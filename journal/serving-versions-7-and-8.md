# Serving only versions 7 and 8

## The problem

Release 0.7.0 served clusters at versions 5, 6 and 7. Every new feature therefore needed a gate or an old twin for each, in
the API, the gateway, the audit and the commands. Those paths ran only during an upgrade, so they were the least tested.
[Version 4](ending-version-4.md) had ended for the same reason.

## The options

These come from reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| Go on serving from version 5 | Version 8 would have been the fourth set of rules that one binary serves |
| Convert old directories offline | A lone replica cannot tell which of its entries are committed |
| Serve only version 8 | Every upgrade would need a full stop |
| **Serve the last release's version and this one's, and replay all** | Chosen. The full stop that version 4 needed now serves 5 and 6 too, with no new code |

## What building it showed

- **A constant in `RuleVersion` is not a whole version.** The handshake's newest version must rise with it. Otherwise a
  finalized node takes a node of 0.7.0 for one of its own release, and goes on hearing it.
- **A node's version and its map's version are two things.** The node's is never below 7, so each test of it went. A map can
  still be older, after a full stop or when a forced quorum brings back an old one, and so can the map of a restore that an
  earlier release prepared. The tests of a map's version therefore stay.
- **Two old paths became refusals.** A join token from before version 7 has a stored seal, which nothing reads any more. A
  backup of an older cluster by this release's command might not be readable by the release that is the way back.
- **Some tests of a shard's version stay, though no node reaches them.** The tests of old data make that data by running
  today's gateway against shards at versions 4 to 6, in moves and in recoveries. Without `Calls.hasVersion` they would need
  recorded logs of those stories. The tests of consensus likewise use old versions to get a checkpoint with no trails, and
  a leader that benches nobody.
- **Little could move to a `legacy` package unchanged.** The gateway's backfills did. The shard's old rules and the reviews of
  old losses use their packages' private parts, and those packages call them, so a move would have made cycles.

## What it costs

A cluster of 0.5.0 or 0.6.0 stops once, or upgrades twice. After the stop, only a backup takes it back. The simulation of
whole nodes now upgrades from version 7, so the step from 5 or 6 is left to the ledger's own simulations and to
`EarlierReleasesTest`.

## On real processes

Three nodes of each built release took payments and refunds from eight callers throughout. Afterwards every key was sent
again, every balance was compared, `verify` ran, and a backup from before the upgrade was restored. So was the archive, but
for 0.5.0, which has none. Before each full stop, a new node was started beside the old ones, and exited with its data unchanged.

| Upgrade | Writes | Wrong answers |
|---|---|---|
| 0.7.0 one node at a time, all the way back, forward again, and finalized. Two stops were kills | 11,009 and 9,822, in two runs | None |
| 0.6.0, stopped | 2,134 | None |
| 0.6.0, killed | 2,658 and 3,110, in two runs | None |
| 0.7.0 at version 6, killed | 2,483 | None |
| 0.5.0, stopped | 3,127 | None |
| 0.5.0, killed | 3,068 | None |

These ran before most of version 8's rules were written.
