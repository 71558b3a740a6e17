# A read of a busy account was overtaken until it got 429

**Fixed.** **Found by** the tester of the core, a model, who read it in the code. It came with [the followers' confirmation of answers](leader-answers-from-a-wrong-row.md), so no release had it.

**How it showed.** With a leader that takes 20 ms for an entry and always has more waiting, a read of a row that each entry changes was refused as overloaded after 1.5 s. All other queries in its frame were refused with it.

**Cause.** Up to four full entries are in flight, and followers apply one as soon as they hear that it is committed. A leader that applies more slowly is then always behind them. They answered from a later state, so the leader read again
at once, from a state that they had left too. Each try cost both of them the whole frame.

**Fix.** An overtaken read waits until the leader has applied every entry that it has proposed, and no new one is proposed until then. No follower can be ahead at that moment.

**What was tried.** In the simulation of whole nodes, a leader with a slow disk took up to 960 ms over such a read, but refused none, since applying takes no time there. On three real nodes flat out, with the load on the leader's core,
none of 98 reads was refused either, and the longest took 0.7 s. So only the test shows the refusal, and it needs a leader that is slower still.

**Cost.** Nothing while one entry is in flight, since the next waits for it anyway. When entries are full, each overtaking empties the pipeline once, which costs the leader one round of replication. The real run took 52,000 payments a second before and 55,500 after, once each on a busy machine.

**Test.** `OvertakenReadTest`.
