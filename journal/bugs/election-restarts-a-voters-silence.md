# An election began a dead voter's silence anew

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** A replica died, the shard changed its leader 7 s later, and another replica rebooted 16 s after the death. The shard
  then had no leader, though it should serve once a replica has been dead for 10 s.
- **Cause.** A leader counted a voter's silence from its own election. Elections under 10 s apart put the deactivation off for ever.
- **Fix.** A leader tells its followers with each heartbeat how long each silent voter has been so, and the next leader goes on from there.
  It first gives that voter five election timeouts to answer it. The field is a hint that earlier releases ignore, and safety rests on none of it.
- **Test.** `DeactivationTest.aVotersSilenceCountsOnAcrossChangesOfLeader`.
