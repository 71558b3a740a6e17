# A dispute's two amounts were listed in only some orders

**Found by** an independent tester, a model.

**How it showed.** A dispute was reported for two amounts with its charge, and once with none. The contradiction was
listed only if that last notice came early.

**Cause.** Amounts may grow while every notice names a charge. That was judged as each notice came, and forgotten.

**Fix.** From cluster version 7, a dispute remembers that its amounts have differed.

**Test.** A story in `payment-stories.csv`.

**Cost.** One more field, which is absent while the amounts agree.
