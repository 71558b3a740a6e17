# The console cut amounts, mixed units, and hid an outage

**Found by** a tester, a model.

**How it showed.** A long merchant's id pushed the last digits of Net now and Splits out of their cards. An exception read "for 5000 by charge ch_h, but the hold for 50.00 USD". With every shard down,
p99 read 0.0 ms, and the refusal spoke of a revoked key.

**Cause.** Ids did not wrap. The console looked for amounts by the words on both sides, and knew too few that may follow. A latency of zero stood for no sample.

**Fix.** Ids wrap. The API gives each exception's `detail_parts`, with amounts and currencies as fields, and the console and any other reader only format those. No latency is shown or drawn without a sample,
and the refusal says that the ledger is unavailable.

**Dropped.** Storing the amounts beside the text would be exact for new exceptions, but every stored one would still need its text read, and so there would be two rules. The text cannot change, since it is the
exception's identity. A key that itself reads like "for 5" can still be shown as an amount inside a detail, and the plain text stays in `detail`.

**Tests.** `DetailPartsTest`, and `cutsNoAmountBesideALongMerchantsId` and `callsAnOutageOne` in `ConsoleTest`.
