# `account import` read ¥150000 as 150,000 dollars

**Found by** an independent tester, a model.

**How it showed.** A row in USD with that amount was imported with exit 0.

**Cause.** Letters had to name the row's currency, but any currency sign was dropped.

**Fix.** A sign must be one with which the JDK's locale data writes that currency, at home or abroad. `reconcile` shares the rule.

**Tests.** `ImportTest.aDamagedOrUnclearFileIsAnErrorThatNamesTheLine` and `aSoundFileIsNotTakenForADamagedOne`.

**Cost.** None.
