# Janitors copied a third of all moves a second time

**Found by** a developer (a model) who [counted the steps of a growth](../faster-growth.md#where-a-moves-time-goes).

**How it showed.** A growth began 1.3 attempts for each move, with no fault.

**Cause.** A source's janitor looks once a second, and took over any move that it found in its pause. An attempt starts from the beginning, so it copied all of the move's keys
again, while the two shards had the pause's own steps to do.

**Fix.** The janitor keeps out for half a second after each step of the pause. There are then 1.0 attempts for each move.

**Test.** `MovePauseTest.aJanitorCopiesTheSlotAgainOnlyOnceThePauseHasLostItsDriver`.

**Cost.** If the driver dies in a pause, the janitor takes over up to one of its runs later, so within about two seconds in place of one.
