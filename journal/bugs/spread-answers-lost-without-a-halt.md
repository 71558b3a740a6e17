# Answers that one fsync secured could be lost without a halt

- **Found by** a model that read the fault model for limits that were only choices.
- **How it showed.** In simulation, two machines went back with their memory and the third lost power. The third then dropped an entry that it had answered
  for, and nothing said so.
- **Cause.** No disk recorded that a spread entry was committed, so it looked like a deposed leader's tail.
- **Fix.** Every answer waits for its commit to be recorded again. [The decision](../one-fsync.md#taken-out-in-090) has the options and the cost.
- **Test.** `RecordedCommitTest.twoMachinesThatGoBackWhileTheThirdLosesPowerLoseNothingSilently`.
