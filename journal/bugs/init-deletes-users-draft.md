# `init` deleted a user's directory named `.draft-2027-01`

**Found by** a model, and confirmed by a test.

**How it showed.** `init` exited with 0, and that directory was gone with all that it held. `up` and `restore` share the code.

**Cause.** Any name of `.draft-` and two numbers passed for [a killed command's draft](killed-restore-leaves-draft.md), and a date fits that.

**Fix.** A draft's name begins with `.payledger-draft-`. Asking for longer numbers or for the lock file beside it would only have made the guess rarer. The cost is that a draft which a killed 0.5.0 left must be deleted by hand.

**Test.** `InitCommandTest.sparesAUsersDirectoryThatIsNamedLikeADraft`. Two of its four cases failed before.
