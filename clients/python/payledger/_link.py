import asyncio
import math
from collections.abc import Callable
from time import monotonic
from typing import Protocol

from ._call import Call
from ._connection import Endpoint
from ._outcome import Problem
from ._routing import SlotRange, read_routes
from ._stream import Stream

# Waits are counted in ticks, so that a process whose own event loop was blocked blames no node.
TICKS_IN_SECOND = 20
_LEAST_SILENCE_TICKS = TICKS_IN_SECOND // 4
_SILENCES_IN_ATTEMPT = 16
_LONGEST_REOPEN_TICKS = 60 * TICKS_IN_SECOND
# A packet costs the nodes far more than a call, so the gap between two grows with the calls that wait in any case.
_LEAST_GAP_SECONDS = 0.001
_GAP_SECONDS_FOR_CALL = 0.000_02
_LONGEST_GAP_SECONDS = 0.01
_MOST_IN_PACKET = 400
# Proxies limit a request's body, and nginx by default to 1 MiB.
_FULL_PACKET_BYTES = 512 * 1024
_MOST_STREAMS = 5
# Cold nodes fall silent in turn, and would otherwise pass the same backlog round and round.
_MOST_COPIES = 2
# More than this may be unanswered merely because it is still on its way up a slow line.
_MOST_BYPASS_BYTES = 64 * 1024
# The same while other streams are answered, and so share that line.
_MOST_BYPASS_BYTES_BESIDE_OTHERS = 8 * 1024
# The most for the one call that is copied from a stream with more than that.
_MOST_SCOUT_BYTES = 2 * 1024
# A load balancer may have given the first few to the same silent node.
_MOST_BYPASS_COPIES = 4


class LinkOwner(Protocol):
    def settled(self, calls: int) -> None:
        """Hears that the ledger has settled some calls."""

    def heard(self, on: "Link", routes: object) -> None:
        """Takes an answer to `GET /v1/routes`."""

    def failed(self, call: Call, on: "Link", why: Problem) -> None:
        """Takes a call whose attempt has not settled it."""


class Link:
    """All that goes to one node.

    Calls travel on one lasting stream. Until that has opened, as it never does behind a gateway that buffers, each
    packet is a short stream of its own.
    """

    def __init__(self, endpoint: Endpoint, attempt_timeout: float, owner: LinkOwner) -> None:
        self.endpoint = endpoint
        self.url = endpoint.url
        self.leads: list[SlotRange] = []
        self.routes: object = None
        # When its `Retry-After` ends.
        self.rest_until = 0.0
        # 0 in the leading region, 1 in the one that would lead next, and 2 elsewhere.
        self.distance = 0
        self._owner = owner
        self._attempt_ticks = math.ceil(attempt_timeout * TICKS_IN_SECOND)
        self._silence_ticks = max(_LEAST_SILENCE_TICKS, self._attempt_ticks // _SILENCES_IN_ATTEMPT)
        self._streams: list[Stream] = []
        self._lasting: Stream | None = None
        # A lasting stream has opened, so no gateway keeps a stream's first call back until its last has come.
        self._is_unbuffered = False
        self._unsent: list[Call] = []
        # Retries that wait for the next tick, to share a new connection.
        self._detours: list[Call] = []
        self._unanswered = 0
        self._flushing: asyncio.TimerHandle | None = None
        self._flushed = 0.0
        # It has failed, and has not answered since.
        self._down = False
        self._slow = False
        self._quiet_ticks = 0
        self._ticks = 0
        self._asked_routes_tick = 0
        self._reopen_tick = 0
        self._reopen_wait_ticks = TICKS_IN_SECOND

    @property
    def load(self) -> int:
        return len(self._unsent) + len(self._detours) + self._unanswered

    @property
    def is_well(self) -> bool:
        """Whether it has not failed, fallen silent or called itself slow."""
        return not self._down and not self._slow and self._quiet_ticks <= self._silence_ticks

    def add(self, call: Call) -> None:
        """The URL may be a load balancer's, so a call that it has not served keeps off the lasting stream."""
        if call.unserved and call.failed_on is self and self._lasting:
            self._detours.append(call)
            return
        self._unsent.append(call)
        if not self._flushing:
            self._flush_soon()

    def tick(self) -> None:
        self._ticks += 1
        if self._unanswered:
            self._quiet_ticks += 1
        elif self.is_well:
            self._quiet_ticks = 0
        for stream in list(self._streams):
            stream.tick(self._attempt_ticks)
        if len(self._streams) < _MOST_STREAMS and (calls := _take_packet(self._detours)):
            self._send(self._open(lasting=False), calls)
        self._unsent += self._detours
        self._detours.clear()
        if not self.is_well or self.distance:
            self.probe()
        self._flush_soon()

    def probe(self) -> None:
        """Asks a node that has no calls for its routes, at most once a second."""
        if (not self.load and monotonic() >= self.rest_until and len(self._streams) < _MOST_STREAMS
                and self._take_turn_to_ask_routes()):
            self._open(lasting=False).send([], ask_routes=True)

    def surrender(self, may_copy: Callable[[], bool]) -> list[Call]:
        """Gives up calls for other nodes to try: those that are unsent, and the others while `may_copy` agrees."""
        waiting = [call for call in self._unsent if not call.outcome.done()]
        calls = [call for call in waiting if call.copies < _MOST_COPIES]
        self._unsent = [call for call in waiting if call.copies >= _MOST_COPIES]
        return calls + _supersede(self._streams, _MOST_COPIES, may_copy)

    def bypass(self, may_copy: Callable[[], bool]) -> None:
        """Copies the calls of silent streams to a new one, which a load balancer may give to another node.

        If they are too many, it copies only the oldest. On a slow line a copy cannot overtake that call, so a stream on
        which it does is given up.
        """
        if self._lasting and self._lasting.opened:
            self._is_unbuffered = True
        if self._is_unbuffered:
            _close([stream for stream in self._streams if stream.is_overtaken(self._silence_ticks)])
        if self._ticks % self._silence_ticks:
            return
        most_bytes = _MOST_BYPASS_BYTES_BESIDE_OTHERS if self._quiet_ticks < self._silence_ticks else _MOST_BYPASS_BYTES
        silent = [stream for stream in self._streams if stream.is_silent(self._silence_ticks)]
        are_few = sum(call.size for stream in silent for number, call in stream.attempts.items()
                      if number not in stream.superseded) <= most_bytes
        if not are_few and not self._is_unbuffered:
            return
        for stream in silent:
            is_spent = not stream.lasting and stream.superseded.issuperset(stream.attempts)
            if is_spent and len(self._streams) >= _MOST_STREAMS:
                _close([stream])
        if len(self._streams) < _MOST_STREAMS:
            for call in (_supersede(silent, _MOST_BYPASS_COPIES, may_copy) if are_few
                         else [call for stream in silent for call in _supersede_oldest(stream, may_copy)]):
                call.copies += 1
                self._detours.append(call)

    def disconnect(self) -> None:
        """Is called only when every call has ended."""
        self._unsent.clear()
        self._detours.clear()
        if self._flushing:
            self._flushing.cancel()
            self._flushing = None
        _close(list(self._streams))

    def answered(self, settled: int) -> None:
        self._quiet_ticks = 0
        if settled:
            self._unanswered -= settled
            self._recover()
            self._owner.settled(settled)
            self._flush_soon()

    def failed(self, call: Call, why: Problem, superseded: bool) -> None:
        self._unanswered -= 1
        if not superseded and not call.outcome.done():
            self._owner.failed(call, self, why)

    def learn(self, routes: object) -> None:
        self._flush_soon()
        leads = read_routes(routes)
        if leads is None:
            return
        self.leads = leads
        self.routes = routes
        said = routes if isinstance(routes, dict) else {}
        self._slow = said.get("slow") is True
        self.distance = 0 if said.get("far") is not True else 1 if said.get("successor") is True else 2
        self._owner.heard(self, routes)
        self._recover()
        if not self._unanswered:
            self._quiet_ticks = 0

    def closed(self, stream: Stream, retry_after: float) -> None:
        self._streams.remove(stream)
        if stream.attempts and not stream.unavailable:
            self._down = True
        if stream.attempts or stream.lasting:
            # What answers there next may be another cluster.
            self.routes = None
        if retry_after:
            self.rest_until = monotonic() + retry_after
        if stream.lasting:
            self._lasting = None
            # A URL that serves but gives no lasting stream is probably a gateway that never will. Ask it ever less.
            self._reopen_wait_ticks = (TICKS_IN_SECOND if stream.opened or self._down
                                       else min(_LONGEST_REOPEN_TICKS, 2 * self._reopen_wait_ticks))
            self._reopen_tick = self._ticks + (0 if stream.unavailable else self._reopen_wait_ticks)
        self._flush_soon()

    def _flush_soon(self) -> None:
        if self._unsent and not self._flushing:
            gap = min(_LONGEST_GAP_SECONDS, max(_LEAST_GAP_SECONDS, self._unanswered * _GAP_SECONDS_FOR_CALL))
            wait = self._flushed + gap - monotonic() if self._unanswered else 0
            self._flushing = asyncio.get_running_loop().call_later(wait, self._flush)

    def _flush(self) -> None:
        self._flushing = None
        while self._unsent:
            stream = self._lasting if self._lasting and self._lasting.opened else None
            if stream.connection.is_full if stream else len(self._streams) >= _MOST_STREAMS:
                return
            calls = _take_packet(self._unsent)
            if not calls:
                return
            self._send(stream or self._open(lasting=False), calls)
            if not self._lasting and not self._down and self._ticks >= self._reopen_tick:
                self._lasting = self._open(lasting=True)
                self._lasting.send([], ask_routes=True)

    def _send(self, stream: Stream, calls: list[Call]) -> None:
        stream.send(calls, self._take_turn_to_ask_routes())
        self._unanswered += len(calls)
        self._flushed = monotonic()

    def _recover(self) -> None:
        self._down = False
        self.rest_until = 0

    def _open(self, lasting: bool) -> Stream:
        stream = Stream(self.endpoint, self, lasting)
        self._streams.append(stream)
        return stream

    def _take_turn_to_ask_routes(self) -> bool:
        if self._ticks - self._asked_routes_tick < TICKS_IN_SECOND:
            return False
        self._asked_routes_tick = self._ticks
        return True


def _close(streams: list[Stream]) -> None:
    for stream in streams:
        stream.connection.close(Problem(0, "unreachable", "the stream was closed"))


def _supersede(streams: list[Stream], most_copies: int, may_copy: Callable[[], bool]) -> list[Call]:
    """Takes the unanswered calls that may be copied, while `may_copy` agrees."""
    calls: list[Call] = []
    for stream in streams:
        for number, call in stream.attempts.items():
            if number in stream.superseded or call.copies >= most_copies or call.outcome.done():
                continue
            if not may_copy():
                return calls
            stream.superseded.add(number)
            calls.append(call)
    return calls


def _supersede_oldest(stream: Stream, may_copy: Callable[[], bool]) -> list[Call]:
    """Takes only the first such call, if it is small."""
    for number, call in stream.attempts.items():
        if number in stream.superseded or call.outcome.done():
            continue
        if call.copies >= _MOST_BYPASS_COPIES or call.size > _MOST_SCOUT_BYTES or not may_copy():
            break
        stream.superseded.add(number)
        return [call]
    return []


def _take_packet(waiting: list[Call]) -> list[Call]:
    """Takes the first calls from a list, and drops those that have ended."""
    calls: list[Call] = []
    taken = size = 0
    for call in waiting:
        if len(calls) == _MOST_IN_PACKET or size >= _FULL_PACKET_BYTES:
            break
        taken += 1
        if not call.outcome.done():
            calls.append(call)
            size += call.size
    del waiting[:taken]
    return calls
