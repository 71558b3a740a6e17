# Nodes in a chroot halted once a peer had been away

**Found by** an independent tester (a model).

**How it showed.** Three nodes ran under `chroot`, and one was killed. When the other two began to keep log for it, both halted with "Mount point not found".

**Cause.** They measured the disk's room with `Files.getFileStore`, which needs an entry for the directory in the table of mounts. Its failure counted as the disk's. The
warm-up and the sync of included files made the same call.

**Fix.** Room is measured with `File`'s methods, which ask the file system itself, and give 0 if they cannot. An included file is simply synced, and a refusal is passed
over if the file cannot be written.

**Test.** `LogRoomTest`. It stands for the chroot with a directory that cannot be found, since a real one needs root.
