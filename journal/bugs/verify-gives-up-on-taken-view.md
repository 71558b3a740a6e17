# `verify` gave up when the store took a view back

- **Found by** the tester of storage, a model.
- **How it showed.** Under load and with little memory, `verify` exited 3 on a sound ledger. The scrub started over from the first record
  each time.
- **Cause.** Any exception ended an inspection. A pass could not have gone on either, since it was left in the middle of a record or a slot.
- **Fix.** A pass goes on from the record, slot or row that was cut short, in the scrub too. A slot's rows count only once all have been
  read from one view. The other steps are repeated with a new view, up to 100 times.
- **Test.** `VerificationTest.aVerificationGoesOnWhereverItsViewsAreTakenBackAndFindsTheSame`.
- **Cost.** None.
