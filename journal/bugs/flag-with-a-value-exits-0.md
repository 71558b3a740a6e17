# `account block -V=true` exited with 0 without blocking

**Found by** the tester of the fix for ids that begin with `-V`, a model.

**How it showed.** The command printed the version and succeeded. So did an account named `-V` or `-h`, and `-h=true`.

**Cause.** The parser lets a flag take a value, and skips every check once help is asked for.

**Fix.** On a command that takes ids, `-h` and `-V` count only if they stand alone, and anything else exits with 2. `--help` still counts anywhere.

**Test.** `ExitStatusTest.aFlagThatMayBeAnIdDoesNotMakeACommandSucceed`.

**Cost.** `-h` at the end of a half-written command prints an error with the usage.
