# A rebuilt replica turned a short outage into a gap

**Found by** an independent tester, a model.

**How it showed.** A replica was rebuilt during an outage of the archive, and led again. The whole outage became a gap, though the others had its log.

**Cause.** A leader began a new stretch as soon as its own log was too short.

**Fix.** It reads that log from the other replicas, and gives up only once each has dropped it, or has been silent for 30 s. Handing the lead over was rejected, since the placement would hand it back. Waiting for ever was too, since no later payment is archived meanwhile.

**Tests.** `ArchiveIdentityTest.aLeaderThatWasRebuiltDuringAnOutageShipsTheOthersLog`.

**Cost.** The archive can be 30 s later to resume after a long outage. Peers are asked only after `finalize`.
