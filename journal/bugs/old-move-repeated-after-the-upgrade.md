# A repeat of a label's edit from before version 8 undid a later move

A tester, a model, moved a Stripe charge's label under 0.7.0, upgraded, and then raced a new edit with a duplicate of the old one. One charge confirmed two payments in 9 of 32 tries,
and with another history none in 6 of 48. The old file had no generation, so the duplicate dated its notice by the present time, which could be later than the new move's.

Such a file now gets a generation, by its compare-and-set, before any notice of its old move is repeated (`StripeMovesTest.aRepeatOfAnEditFromBeforeVersion8UndoesNoLaterMove`).

A second tester found that a move which 0.7.0 had left unfinished was overwritten by the next edit, so that its first key never heard of it. Such a move is now finished before any
event is read (`StripeNamesTest.suchAMoveIsFinishedBeforeTheNextEditIsFollowed`).

**One case is still open, and that second fix caused it.** It showed in 28 of 120 tries that aimed at it, and in none before. Undoing the fix would bring back the second confirmation. If the first key pays before such a move is finished, finishing it fails that payment for good, even if the event in hand
returns the label to it. The charge then confirms no payment. The likely fix is to take the move back when its departure is applied, if the new name has been told nothing.
