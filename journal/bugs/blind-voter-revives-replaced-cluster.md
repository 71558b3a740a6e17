# Nodes that could read a claim elected one that could not

**Found by** an independent tester, a model. Reading then found the other ways below.

**How it showed.** One old node kept running with no mount of the archive while a restore took over. The two others returned and elected it, and both clusters paid.

**Cause.** Only candidates and leaders heeded [the claims](../one-history.md). A voter read nothing before it voted, a node that only followed never read them, and a suspended replica still voted and acknowledged.

**Fix.** A replica *abstains*, answering no message of its lineage, for as long as its node knows of a claim against that lineage.

| Way | Rule | Test in `TakenOverTest` or `RolledBackDisksTest` |
|---|---|---|
| Returning nodes elect a blind one | A replica abstains from its start, or after a pause, until its node has tried to read the claims | `returningNodesDoNotElectOneThatCannotReadTheClaim` |
| Nodes keep crashing before their first reading, and come back sure | The same | `nodesThatKeepCrashingReadAClaimBeforeTheyServe` |
| A partition heals between two readings | The same, when it hears a new peer after 4 s with no leader | `nodesThatWereCutOffDoNotElectOneThatCannotReadTheClaim` |
| A blind leader never lost its followers | Every node reads the claims every 4 s | `followersThatReadAClaimStopALeaderThatCannotUntilItIsWithdrawn` |
| Disks that went back elect a blind laggard, and there is no claim | Before its first vote, a returning replica reads where the archived log ends. Its vote warns a candidate that is behind that, which must then read the archive itself | `disksThatWentBackDoNotElectALaggardThatCannotReadTheArchive` |

All five failed first.

**Not chosen.** Followers could read after they have voted and then stop their leader, but it pays meanwhile. A suspended replica cannot simply abstain, since after disks went back it must elect the later disk that returns.
Waiting for a reading that succeeds would let an outage of the archive stop a rolling restart.

**Cost.** Nodes that lead nothing make two listings every 4 s. A replica joins one reading later, which is 3 s if the archive hangs. An election after a start or a partition also waits for the last chunk to be read,
for at most 3 s. An ordinary change of leader reads nothing.

**What is left.** A node whose reading takes over 3 s counts until that reading ends (`TakenOverTest.returningNodesThatAreSlowToReadTheClaimElectNobody`).
We tried abstaining until a reading succeeds. That test then passed, but `OneHistoryTest.anOutageOfTheArchiveStopsNoShardWhoseNodesRestartInTurn` failed, since a restarted node never counted again. So it was undone.
Until an answer comes, a slow archive and one that is down look the same, and any longer wait only moves the limit.
That test was [later closed](one-sure-voter-spares-the-archive.md) by making the election wait, and not the voter.
