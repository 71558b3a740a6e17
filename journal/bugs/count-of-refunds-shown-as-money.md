# An exception's `detail_parts` gave a count of refunds as money

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** "after 0 disputes, and 1 refund has failed" came with `{"amount": 1}`.
- **Cause.** The amounts are found in the stored sentence by the words before them, and "and" is one of those.
- **Fix.** A number that is followed by "refund has" or "refunds have" is a count. Typed fields would end the whole kind, but the sentences that are
  already stored would still need the pattern.
- **Test.** Two rows of `DetailPartsTest.findsEachAmountAndNoIdOrCount`.
