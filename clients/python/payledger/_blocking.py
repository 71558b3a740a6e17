import asyncio
import functools
import os
import threading
from collections.abc import Callable, Coroutine, Mapping
from queue import SimpleQueue
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._ledger import Ledger
from ._pages import BlockingPages, Pages

P = ParamSpec("P")
T = TypeVar("T")
Page = TypeVar("Page", bound=Mapping[str, Any])


class _Worker:
    """A `Ledger`, and the thread that runs its event loop."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger = ledger
        self.loop = asyncio.new_event_loop()
        self._stop = asyncio.Event()
        self._arrivals: SimpleQueue[tuple[Coroutine[Any, Any, Any], Callable[[asyncio.Task[Any]], None]]]
        self._arrivals = SimpleQueue()
        # It is clear while a wake-up is on its way.
        self._woke = threading.Event()
        self._woke.set()
        self._thread = threading.Thread(target=self._run, name="payledger-client", daemon=True)
        self._thread.start()

    def start(self, call: Coroutine[Any, Any, T], when_done: Callable[[asyncio.Task[T]], None]) -> None:
        """Calls that arrive together wake the loop once."""
        self._arrivals.put((call, when_done))
        if self._woke.is_set():
            woke = threading.Event()
            self.loop.call_soon_threadsafe(self._admit, woke)
            # Only now, or an interrupt could leave every later call to a wake-up that was never sent.
            self._woke = woke

    def _admit(self, woke: threading.Event) -> None:
        woke.set()
        while not self._arrivals.empty():
            call, when_done = self._arrivals.get()
            self.loop.create_task(call).add_done_callback(when_done)

    def close(self) -> None:
        self.loop.call_soon_threadsafe(self._stop.set)
        self._thread.join()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self.loop) as runner:
            runner.run(self._serve())

    async def _serve(self) -> None:
        await self._stop.wait()
        await self.ledger.close()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)


def _blocking(
    method: Callable[Concatenate[Ledger, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["BlockingLedger", P], T]:
    @functools.wraps(method)
    def call(self: "BlockingLedger", /, *args: P.args, **kwargs: P.kwargs) -> T:
        done: SimpleQueue[asyncio.Task[T]] = SimpleQueue()
        with self._lock():
            worker = self._worker()
            worker.start(method(worker.ledger, *args, **kwargs), done.put)
        return done.get().result()
    return call


def _blocking_pages(
    method: Callable[Concatenate[Ledger, P], Pages[T, Page]],
) -> Callable[Concatenate["BlockingLedger", P], BlockingPages[T, Page]]:
    @functools.wraps(method)
    def pages(self: "BlockingLedger", /, *args: P.args, **kwargs: P.kwargs) -> BlockingPages[T, Page]:
        async def page(ledger: Ledger, cursor: str | None) -> Page:
            return await method(ledger, *args, **kwargs).page(cursor)
        return BlockingPages(lambda cursor: _blocking(page)(self, cursor))
    return pages


class BlockingLedger:
    """A `Ledger` for programs without asyncio. Make one, and share it between threads, whose calls then share packets.

    Its thread starts at the first call. A process that is forked starts its own, with its own connections.
    """

    def __init__(self, urls: list[str], api_key: str, *, ca: str | os.PathLike[str] | None = None,
                 webhook_secret: str | None = None, timeout: float = 30, attempt_timeout: float = 4,
                 max_pending: int = 100_000) -> None:
        self._new_ledger: Callable[[], Ledger] = lambda: Ledger(
            urls, api_key, ca=ca, webhook_secret=webhook_secret, timeout=timeout, attempt_timeout=attempt_timeout,
            max_pending=max_pending)
        # Bad settings raise here, and not at the first call.
        self._new_ledger()
        # Both are by process id. A child must neither use nor close what it has inherited.
        self._workers: dict[int, _Worker] = {}
        self._locks: dict[int, threading.Lock] = {}

    def __enter__(self) -> "BlockingLedger":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Ends its thread and its connections. Pending writes end as unknown."""
        with self._lock():
            if worker := self._workers.pop(os.getpid(), None):
                worker.close()

    @property
    def resends(self) -> int:
        worker = self._workers.get(os.getpid())
        return worker.ledger.resends if worker else 0

    create_account = _blocking(Ledger.create_account)
    pay = _blocking(Ledger.pay)
    pay_for_id = _blocking(Ledger.pay_for_id)
    transfer = _blocking(Ledger.transfer)
    transact = _blocking(Ledger.transact)
    reverse = _blocking(Ledger.reverse)
    refund = _blocking(Ledger.refund)
    place_hold = _blocking(Ledger.place_hold)
    capture_hold = _blocking(Ledger.capture_hold)
    void_hold = _blocking(Ledger.void_hold)
    set_status = _blocking(Ledger.set_status)
    set_terms = _blocking(Ledger.set_terms)
    report = _blocking(Ledger.report)
    account = _blocking(Ledger.account)
    account_as_of = _blocking(Ledger.account_as_of)
    payment = _blocking(Ledger.payment)
    payment_by_key = _blocking(Ledger.payment_by_key)
    find_transfer = _blocking(Ledger.find_transfer)
    transaction = _blocking(Ledger.transaction)
    hold = _blocking(Ledger.hold)
    first_answer = _blocking(Ledger.first_answer)
    payable = _blocking(Ledger.payable)
    trial_balance = _blocking(Ledger.trial_balance)
    partitions = _blocking(Ledger.partitions)
    feed = _blocking(Ledger.feed)
    feed_after = _blocking(Ledger.feed_after)
    heads = _blocking(Ledger.heads)
    admin_log = _blocking_pages(Ledger.admin_log)
    payments_with_reference = _blocking_pages(Ledger.payments_with_reference)
    payments_with_charge = _blocking_pages(Ledger.payments_with_charge)
    transactions_with_reference = _blocking_pages(Ledger.transactions_with_reference)
    payments_to = _blocking_pages(Ledger.payments_to)
    payments_by = _blocking_pages(Ledger.payments_by)
    statement = _blocking_pages(Ledger.statement)

    def _lock(self) -> threading.Lock:
        return self._locks.setdefault(os.getpid(), threading.Lock())

    def _worker(self) -> _Worker:
        process = os.getpid()
        if process not in self._workers:
            self._workers[process] = _Worker(self._new_ledger())
        return self._workers[process]
