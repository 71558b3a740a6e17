# Python's threads could not pay once the main thread had returned

**Found by** an independent tester, a model.

**How it showed.** With a host name in the URL and a healthy node, every call that needed a connection was unknown at its deadline.

**Cause.** Asyncio looks names up in its default executor, which Python shuts when the main thread returns. The `RuntimeError` was not caught, so the
node looked silent. An application that filled the executor stopped the client likewise.

**Fix.** Each look-up has a daemon thread, and the client connects by address. Any exception now closes the connection and is reported.

**Test.** `test_a_thread_and_an_exit_handler_pay_after_the_main_thread_has_returned` and
`test_a_name_is_looked_up_while_the_default_executor_is_full`.

**Cost.** A short-lived thread for each connection to a name.
