# An outage of the archive left a gap while the disks had room

- **Found by** a model that read the fault model for limits that were only choices.
- **How it showed.** A replica kept up to a tenth of its disk for an absent peer, but only eight checkpoints' worth, 1 GiB by default, for the
  archive. A longer outage left times to which nobody could restore.
- **Fix.** The archive's entries may use the same room as a peer's, and still get the 1 GiB when there is none.
- **Test.** `CheckpointerTest.theWantedLogMayTakeAllTheRoomThatAnAbsentPeerWouldGet`.
- **Cost.** An archive that stays down takes a tenth of each disk, until less than a tenth is free.
