# An operator's command never ends after a forced quorum

**Open. Found by** seed 92003002951 of the simulation of losses, among the release's last seeds.

**How it showed.** Every shard had a leader and no move was under way, but one of the simulated operator's commands never ended. The seed stopped there, so its last checks of money did not run.

**Cause.** It is unknown, and may lie in the simulated operator. No fix was tried.

**Test.** `StalledCommandTest` replays the seed and is expected to fail. A change of timing can make the seed play differently.
