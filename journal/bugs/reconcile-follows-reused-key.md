# `reconcile` gives a row to a key's later payment

A row that named a key went to the payment that the key had when the command ran. So right books differed once the key had expired, as in a monthly report that is run late, or had paid again.

A payment's id shows 64 bits of its key's hash. So the command now finds the key's payments among those of the period, and prefers the one that has the row's source. If it has a choice, the row is undecided.

`ExpiredKeysTest` has the cases.
