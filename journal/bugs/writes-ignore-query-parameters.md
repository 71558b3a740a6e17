# Writes ignored their query

**Found by** an independent tester, a model.

**How it showed.** `POST /v1/payments?dry_run=true` paid, and `POST /v1/snapshots?as_of=...` gave the present.

**Cause.** A query was checked only if its handler asked for it.

**Fix.** Only a GET, and a route that names its parameters, has its query left to its handler. The router refuses any parameter elsewhere. Two more of the kind
were fixed with it: a DELETE ignored its body, and an empty value such as `as_of=` counted as absent. An empty `cursor` still means the first page. Replaying a
recorded key despite its query was rejected, since the manual never allowed such a request, and a 400 already says to mend it and keep the key.

**Test.** `WholeRequestsTest`, which walks the table of routes, so that a new route is covered too.

**Cost.** One more search for `?` in each request's target.

The tester of this fix, a model, found that it refused the webhooks of an endpoint whose URL has a query such as `?version=`, from the first upgraded node on. Public routes are now
exempt (`WholeRequestsTest.aWebhooksUrlMayHaveAnyQuery`).
