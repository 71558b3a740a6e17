# The console showed a key that is a number as an amount

**Found by** an independent tester, a model.

**How it showed.** An exception said that a charge "belongs to 1001 minor units".

**Cause.** The console finds an exception's amounts by the words around them, and took any number after "to" for one.

**Fix.** It takes only those after "up to", "come to" and "from N to", which are the texts that have an amount there.

**Test.** `ConsoleTest.showsAKeyThatIsANumberAsItIs`.

**Cost.** None.
