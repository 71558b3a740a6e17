# A key exceeded its `max_in_flight` beside a batch that was answered in parts

- **Found by** an independent tester (a model), on a real node.
- **How it showed.** A key with a limit of 1 voided 1,000 large holds in a batch. After two minutes its single transfers ran beside the voids.
- **Cause.** The request counted as finished with its first part. The key then looked idle and was forgotten, and its next request got a second share.
- **Fix.** A share with a place in use or a waiting batch is never forgotten, and a batch asks for its share anew with each part.
- **Test.** `SharesTest`.
