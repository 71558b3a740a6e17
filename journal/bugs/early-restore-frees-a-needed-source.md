# After an early restore, `status` freed a source that a replica still needed

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `restore --serve-early`, the source was deleted once `status` no longer named it. A node that had been down, or that copied a checkpoint
with stubs, then waited for it for ever while it showed as caught up.

**Cause.** Only running nodes' open stores were asked, and checkpoints kept their stubs.

**Fix.** The option is [withdrawn](../serving-during-a-restore.md#withdrawn-in-090). A replica that 0.8.0 left with stubs fetches their files before it starts, and so never counts while it lacks one.

**Test.** `StubTest`.

**Cost.** A restore serves only once it has fetched everything.
