# In an outage, the Java client tried nothing while its oldest call was a look-up

**Found by** a model that was mending the client's backlog.

**How it showed.** It was found by reading the code. While no stream can be opened, the client tries its oldest call in a request of its own, since nodes may serve though they give no stream.
A look-up was never tried so, and held up all the calls behind it until a stream opened or its deadline passed.

**Cause.** Before its request, a look-up was offered to the streams once more. In an outage that put it back in the backlog.

**Fix.** Only a look-up that has had to wait for a connection is offered again.

**Test.** `BoundsTest.theOldestCallIsTriedWhileNoNodeListensEvenIfItIsALookUp`.

**Cost.** None.
