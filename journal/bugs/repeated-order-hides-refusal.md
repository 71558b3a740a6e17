# A repeated order hid its refusal

**What happened.** On a node that had restarted, `force-quorum` gave its order five times a second and never read the answer. After a minute it advised moving the directory or forcing another node, though the shard had a leader.

**Fix.** An order is given again only to a new process, or if it has changed or was void. The command ends at the first real refusal, and prints it. `NeedlessOrderTest` has the story.
