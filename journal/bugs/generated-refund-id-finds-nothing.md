# A refund's generated id found nothing once the processor had reported it

**How it showed.** `GET /v1/payments?refund=` was empty for the id that `POST /v1/refunds` had returned.

**Cause.** The index had the id, but a search kept only payments that still show it. A request with no id gives way to the notice that is taken for it.

**Fix.** That filter is for labels, which can be corrected. A generated id belongs to its payment for good, so the index alone decides. This needs no new cluster version.

**Test.** `CardsApiTest.aRefundIsFoundByItsGeneratedIdAfterTheProcessorHasReportedItUnderItsOwn`.

**Cost.** A label of that very form still finds a payment after it has been corrected.
