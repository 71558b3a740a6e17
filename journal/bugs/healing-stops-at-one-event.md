# One event that could not be parsed stopped healing

**Found by** the tester of connectors, a model.

**How it showed.** An event with a field nested 31 deep, or with one Latin-1 byte, made both passes fail on its page for ever.

**Cause.** The whole page was parsed by the strict reader for requests, so one event's flaw was the page's. Stripe's pages had
the same fault at other limits.

**Fix.** `RawPage` cuts a page of either list into its events with a lenient parser, and each event is then read strictly by
itself.

**Test.** `HealerTest.anEventThatAStrictParserWouldRefuseIsListedAndDoesNotBlockItsPage`.

**Cost.** Each page is scanned twice. An answer that is not JSON at all is still tried again and reported by `status`, since a
proxy may have sent it.
