# An OpenAPI file that stock generators can use

## The problem

The file of 0.5.0 was valid, and the server's tests held every answer to it. Nobody had generated a client from it. One who
did got 32-bit amounts and balances in Java and Go, a Java client that did not compile because a schema was named `Exception`, a batch
whose bodies failed `tsc --strict`, and a Python call that paid and then raised on the short answer that it had asked for.

The wire format was not to change, so only the description did. All trials used openapi-generator 7.27.0 with no options.

## Balances

An amount is at most 2^53 - 1, so `format: int64` is true of it. A balance has no limit, and no stock type says so.

| Schema | Java | Go | Python | Verdict |
|---|---|---|---|---|
| `integer`, also with `format: bigint` or bounds of 23 digits | `Integer` | `int32` | `int` | Fails at 21 million dollars |
| `integer`, `format: int64` | `Long` | `int64` | `int` | The handiest, but untrue. Past 2^63 the whole answer would be unreadable, with its `_text` fields |
| `number`, also with `multipleOf: 1`, `format: decimal` or `format: int64` | `BigDecimal` | `float32` | `int` or `float` | Go would round 170,000 dollars without a word |
| No type | `Object` | `interface{}` | `Any` | Reads every balance |

We chose no type, written as `not: {not: {type: integer}}` so that a validator, and with it the server's tests, still demands an integer. We
had guessed that wide bounds would give `BigInteger`, and they do not.

**What it costs.** The field is only as exact as the JSON parser. Python's is exact. Those of Go and JavaScript, and Gson, give a double, which is exact to
2^53. Such programs read `balance_text`.

## The short answer

`Prefer: return=minimal` makes a write answer with only its id. We could make every field of a payment optional, or make each answer one of two
types. Both burden every caller for the sake of a header that saves little on a single request. So the single operations no longer list the header,
and still honour it. Batches and streams list it, as their bodies are open objects.

## The rest

`Exception`, `Call`, `Entry` and `Notification` are also names in Java, OkHttp or the browser, and were renamed. Only compiling the Go client showed that
`NewPayment` clashes with the constructor of `Payment`, so it is now `PaymentRequest`, and so are the other requests. Open objects say
`additionalProperties: true`, enumerations have a type, and the commonest bodies have titles, which generators use as names.

## Checks

`GeneratedClientsTest` generates Java and TypeScript, compiles them, and has each pay 2^53 - 1 and read a balance beyond 2^64 on a real node. Both
of its tests fail on the file of 0.5.0. Python and Go were checked once in the same way, outside the suite.
