# Upgrades without a stop

## The problem

Every release so far needed a full stop. The codec is positional, so a new field changed every stored row, and a key is bound
to the hash of its order's bytes, so it would also have rejected honest retries. Leaders stamped entries with their own build's
rules, which an older follower cannot apply. And constructors validate while decoding, so a tighter check would stop every
replica at an old entry. All four are plain from the code; none was met in production.

## One version

The cluster map's first field, `format`, is now the agreed version. Format 1 means version 4, so 0.3.0's maps and registers
open unchanged and go straight to 0.4's rules. The saved map's file version and a shard's header byte follow the same number,
so an old build meets a version that it does not know before it parses anything else. A pong carries it too, for a node that
crashed before it saved the map.

A separate field in the map was the other option. It would have needed a second map format at once, for a number that is the
same in every existing cluster.

Finalizing names its target. "Go to the next version" would be unsafe to deliver late, in the middle of the following upgrade.

A shard keeps the rules that it last applied, and takes the higher of those and the map's. Taking only the map's is wrong
twice: a new leader may not have heard of the change, and a forced quorum can bring back an older map.

A request with a field that is off gets 503 and not 400. Nodes hear of the switch at different moments, so the same request
may already have been applied through another node.

## A field for any record

| option | why not |
|---|---|
| A new tag for each new shape | Only members of sealed types have tags. Each field would also double a record and the code that matches on it. It stays for new kinds of thing. |
| Trailing fields | Records are nested and streamed with no lengths, so only an outermost record knows where it ends. |
| A length before every record | It changes all stored bytes and fingerprints. |
| Complementing the first number, as `@Added` does | It works once, and only if the record starts with a number that is never negative. |
| **A block before the record, marked by `80 00`** | Chosen. No encoder writes that varint, so it fits any record that does not start with a hash. |

A record and the first record inside it start at the same byte, so a block must say whose it is. My first idea was a tag for each
added field, but then an old reader cannot skip an outer record's unknown field to reach an inner one's known field. The depth of
leading records is fixed by the declarations and settles it in one byte.

The block says how many of its fields a reader must know. So the tolerance is in the field and not at the call sites, and
gossip, reports, routing, the audit and consensus all gained it without a change. Skipping by default was rejected: an old node
that passes over part of an order would post the wrong thing.

Each decoded record now costs one more comparison. Decoding a payment order took 42, 45, 64 and 69 ns without it, and 44, 45, 49
and 62 ns with it, alternating on a busy machine: no difference that could be measured. A block costs five bytes and one for each field.

## Checks in constructors

Moving the checks out of 13 records' constructors would have touched every caller that relies on them. Switching them off
while decoding would not have been enough, since applying an entry also constructs records from old values, as a capture does.
So the checks are frozen instead: a test pins a digest of each constructor's bytecode and of our methods that it calls. That is a
guard at build time, which a developer can overrule by changing the pinned file. It covers the ledger's records, not the server's.

## The test

`RollingUpgradeTest` edits seven source files, compiles them, and puts them first on real nodes' class paths. The simulation
runs all its nodes from one set of classes, so it could not hold two releases. The test took 30 s on a machine that was
fully loaded, and starts eleven JVMs.

Three bugs were planted. With leaders stamping their own rules, the upgrade never finished. Without the API's check, the leader
still refused the new field, as a 429. A tighter fee check failed `CodecTest`.

The test's first failure was in itself: the helper that waits for nodes reads their saved map, with the old release's classes, and was
refused as an old node is. So the old release's commands cannot work on a finalized node's directory either.
