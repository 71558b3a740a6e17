# A repeat of a label's edit from before version 8 undid a later move

A tester, a model, moved a Stripe charge's label under 0.7.0, upgraded, and then raced a new edit with a duplicate of the old one. One charge confirmed two payments in 9 of 32 tries,
and with another history none in 6 of 48. The old file had no generation, so the duplicate dated its notice by the present time, which could be later than the new move's.

Such a file now gets a generation, by its compare-and-set, before any notice of its old move is repeated (`StripeOldMovesTest.aRepeatOfAnEditFromBeforeVersion8UndoesNoLaterMove`).

A second tester found that a move which 0.7.0 had left unfinished was overwritten by the next edit, so that its first key never heard of it
(`StripeNamesTest.suchAMoveIsFinishedBeforeTheNextEditIsFollowed`). The first fix finished such a move before any event was read. That was wrong: if the first key had
paid by then, finishing failed its payment for good, even if the event in hand returned the label to it. It showed in 28 of 120 tries that aimed at it.

Such a file is now turned back into a move that is still to be decided, and the first key's shard decides it as it does any other. The charge stays if that key's payment
has it, unless the old move has already failed that payment. The second key may have been told, if a forced quorum lost the failure, so it gets a departure too, and the
charge stays only if that is accepted. `StripeOldMovesTest.aMoveThatWasCutOffBeforeVersion8FailsNoPayment` cuts the old move off after each of its frames.

A move to a payment that existed already is not taken back if the save of the file also confirmed that payment. If the first key then paid, both have the charge, and
the first fails, as it did in 0.7.0.

A node that was paused inside such a move from before the upgrade was finalized still sent the unconditional failure when it resumed, though
another node had meanwhile let the charge stay. A tester, a model, stopped a real node with 32 edits in hand just as `finalize` answered, and one of those charges ended
with no payment (`StripeOldMovesTest.aNodeThatIsPausedAcrossTheFinalizationLeavesTheChargeWithOnePayment`). The old move's other step, its return to a former key, had the
same fault, and gave the charge to a key that it had left since (`norDoesItsReturnGiveTheChargeToAKeyThatItHasLeftSince`). Both steps are dated as they are sent, so they counted as
later than the generation that had replaced them.

Every step that has a generation now says so, and counts as later than any that has none, whatever their times. Dating the old steps before the file's save would have rested on two nodes'
clocks. Refusing them at version 8 would have left those that wait under a key, whose times may also be ahead. Old entries have no step of the new kind, so they replay as they did.

The paused node could also list the move after it had been taken back, and withdrew that exception again. The order of steps helped only if another node had taken the move back, so
a shard now [refuses such steps as they arrive](old-move-fails-payment-after-the-upgrade.md) as well.
