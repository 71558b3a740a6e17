# `account block` exited with 0 without blocking

**Found by** an independent tester, a model.

**How it showed.** For the id `-Vb7Tq_91xk` it printed the version, and the account went on paying.

**Cause.** Short options could be clustered, so the id was read as `-V` and more. A request for help or the version skips every other check.

**Fix.** Short options are not clustered. Such an id is a wrong command line, and the message says to put `--` before it.

**Tests.** `ExitStatusTest.anIdIsNotTakenForARequestForHelp`, which also follows that advice.

**Cost.** `export -oFILE` needs a space. An id that is exactly `-h`, `-V`, `--help` or `--version` is still that option without `--`.
