# After an import, a notice could find the wrong payment by its key

A tester, a model, found two ways, on real processes. The builder's stopwatch stands still, so that imported keys live on after the cut-over, and every rule that counts seen time
therefore saw no past.

- A shard that was added later did not know that any key had expired. A refund that named a reused key then went to the later payment, where it must get 404. Its full check
  also missed the claims of expired keys. A move now carries the horizon that the import left.
- A notice that was dated days before an imported payment was not found too old for it. Imported time now counts towards that age.

`ImportedKeysTest` covers both. Letting the stopwatch run would have been simpler, but a key would then expire by its old date, perhaps just after the cut-over.
