# What a caller may conclude from a "no"

## The problem

The client of 0.3.0 called every 4xx problem document a refusal, and its manual said that a refusal needs a new key. But a
401, a 400 or `idempotency_key_reused` speaks of one attempt. If an earlier attempt paid and its answer was lost, the
caller pays again. The client did know of one case, a 401 after an attempt of its own had gone unanswered. It could not know
of an attempt by an earlier call, or by a process that had crashed, and those are the resends that the manual asks for.

`PaysOnceTest` has a caller follow the manual for 150 orders, over nodes that lose, withhold and replace answers. Against
the old client all three seeds failed, the first with 32 payments too many.

## Options

| Option | Why not, or why |
|---|---|
| Remember lost attempts in the client | The memory dies with the process, which is when resends happen |
| A fourth outcome, `Rejected` | The clearest, but it breaks every `switch` written from the old manual, and one with a `default` might take it for a refusal |
| Look the key up after a rejection | A bad API key cannot look anything up, and an absent key may still be on its way |
| Refuse on every code but a list of unrecorded ones | A new code, or a gateway's, would then be a refusal |
| **Refuse only on a list of recorded codes, in a batch's item** | Chosen. All else is `Unknown`, and `Problem.isRejection()` says that retrying needs a repair first |

The price is that an old program which retries `Unknown` for ever now does so for an invalid request too. It pays nothing twice.

The commands follow suit. A new exit code for rejections was tempting, but a script that retries on 3 and takes anything
else for a refusal would pay again. Reading the code for other ways to exit with 1 found three: a missing cluster file or
authority, a failure to print a payment that had been made, and a launcher with no JDK. A JVM that cannot start still exits
with 1, so the manual names the word `refused:` too.

## Asking another node

One URL may lead to another cluster, so a rejection is tried elsewhere. Asking all of a thousand nodes about one typing error
is absurd, and waiting for a dead node makes each such error take the whole deadline. Stopping once no other node seems well
fails in the very case at hand, as the good node has just lost an answer and so seems unwell. Hence: three rejections, or
two when no other node seems well.

A header that names the ledger would tell its answers from a gateway's more simply than their shape does, and could tell two
clusters apart. Nodes of 0.3.0 do not send one, so it was not built. Two clusters that share an API key remain a way to be misled.

## Counting an import's new accounts

`replayed` is true for the client's own retry too. Reading every replayed account as of the import's start is exact, but
turns a resumed import of millions into as many single reads. Only accounts that the client sent twice are read. A node's own
resend to a new leader is not seen, and can still count as existing. An import of 600,000 new accounts to three local nodes
took 10.6 s on a busy machine, and counted none as existing.

## Lists

Following `statement`'s advice to use `--from` lost the rest of the rows that shared the last row's time. A cursor option
would have left that habit unsafe. So lists are now whole by default, and printed as they are read, and a limit runs on to the
end of its last row's time, which makes `--from` right.

## Spreadsheets

CSV has no types. `="007"` and `'007` each change what a program reads, and the first is a formula. So CSV stays as it was, and
XLSX is the form for spreadsheets. LibreOffice read back `007`, `1.10`, `12E3`, two ids of 20 digits, a date-like id and a
balance above 2^53 unchanged. Excel was not tried. The library does not escape `_x0041_`, which the format reads as `A` and
which is a valid account id, so we do. 1.2 million entries took 9.7 s with a 128 MB heap, and filled two sheets.
