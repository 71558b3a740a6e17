# Leadership moved 13 s after all machines had stalled alike

**Symptom.** Seed 2 of two tests in `SlowMachineTest` failed, once other changes had shifted the schedule.

**Cause.** A node acts on its stalls for 10 s after they have faded, and fading takes over 2 s. It told of them for only 2 s longer than those 10, in whole seconds. So a neighbour could forget its peak of 100%, and report 44%, while the leader still acted on its own.

**Fix.** A node tells of its stalls for 5 s longer.
