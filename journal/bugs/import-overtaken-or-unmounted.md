# Two wrong answers of the import's commands

A tester, a model, ran two imports' `finish` at once. The nodes left the loser's offer for the winner's, and the loser took their silence for a refusal, which lets the old system reopen.
It now looks for a finished import again before it refuses (`CutOverTest.anImportThatAnotherOvertakesDoesNotLetTheOldSystemReopen`).

`import key` took an unmounted archive for one with no finished import, and printed a key that could never work. A key may be made before the archive is begun, so an empty archive alone proves nothing.
The cluster's directory now notes that it was begun (`CutOverTest.aKeyThatComesTooLateIsRefusedThoughTheArchiveIsNotMounted`).

A second tester found the same hole in `import run` with a new work directory. Both commands now ask in one way (`CutOverTest.aSecondImportIsRefusedThoughTheArchiveIsNotMounted`).

`finish` had it too. With the archive unmounted or down, it refused with exit code 1 though another import might have finished. Every refusal now asks the archive first, and exits with 3 if that cannot tell
(`CutOverTest.anOvertakenImportSaysThatItCannotTellWhileTheArchiveIsNotMounted`). The price is that a script no longer reopens the old system by itself while the archive is away.
A mark in the cluster's directory would have kept that, but would miss an import from a copy of the directory.
