import asyncio
import random
from collections.abc import Callable
from itertools import zip_longest
from time import monotonic
from typing import Any

from ._call import Call, Json
from ._connection import Endpoint
from ._gateways import Gateways
from ._link import TICKS_IN_SECOND, Link
from ._links import Links
from ._outcome import Outcome, Problem, Unknown
from ._pending import Pending
from ._routing import SLOTS

# No valid call is longer. A node of 0.6.0 takes 128 KiB, id included, and cannot say which call a longer line was.
_MOST_LINE_BYTES = 127 * 1024
# Calls that may go to any node go to the least busy in runs, which its load lengthens up to this.
_CALLS_IN_RUN = 32
# One process cannot fill packets for more nodes.
_MOST_NODES_IN_USE = 8
# The gateways are used from this many calls a second for each, unless this many are unanswered for each.
_RATE_FOR_GATEWAY = 500
_LOAD_FOR_GATEWAY = 2048
# A client stays with the gateways of a larger cluster, since its other nodes reach the shards through them.
_MOST_NODES_THAT_SHARE = 18
_STEADY_SECONDS = 5
_MOST_REJECTIONS = 3
_FIRST_BACKOFF_SECONDS = 0.02
_LONGEST_BACKOFF_SECONDS = 1
_IDLE_TICKS = 30 * TICKS_IN_SECOND
_MOST_SAVED_RESENDS = 10_000
_RESENDS_EARNED_IN_TICK = 1000 // TICKS_IN_SECOND


class Dispatcher:
    """Chooses the node for each attempt, and decides when to make another."""

    def __init__(self, endpoints: list[Endpoint], attempt_timeout: float, max_pending: int) -> None:
        self.resends = 0
        self._links = Links(endpoints, lambda endpoint: Link(endpoint, attempt_timeout, self))
        self._random = random.Random()
        self._max_pending = max_pending
        self._pending = Pending()
        # Each settled call earns a resend, so a cluster that falls behind is not given ever more copies of its backlog.
        self._saved_resends = _MOST_SAVED_RESENDS
        # The retries that wait for that budget, in order, by whether they are look-ups. The two kinds take turns, so
        # that no payment waits behind a backlog of reads.
        self._retries: tuple[dict[Call, None], dict[Call, None]] = {}, {}
        self._ticker: asyncio.Task[None] | None = None
        self._idle_ticks = 0
        self._gateways = Gateways()
        self._to_gateways: dict[str, Link] = {}
        self._rest_of_run: list[Link] = []
        self._is_large = False
        self._calls = 0
        self._counted_since = monotonic()
        self._busy_until = 0.0
        self._behind_until = 0.0
        self._review()

    async def call(self, line: str | Callable[[], str], target: int | str, read: Callable[[Json], Any],
                   timeout: float, absent: str | None = None) -> Outcome[Any]:
        """The arguments are those of a `Call`."""
        loop = asyncio.get_running_loop()
        call = Call(line, target, read, timeout, absent, loop.create_future())
        if call.size > _MOST_LINE_BYTES:
            return Unknown(Problem(413, "too_large", f"a call is at most {_MOST_LINE_BYTES} bytes"))
        if self._ticker is None or self._ticker.done():
            self._ticker = loop.create_task(self._run())
        elif self._ticker.get_loop() is not loop:
            raise RuntimeError("a Ledger serves one event loop at a time")
        if self._pending.count >= self._max_pending:
            return Unknown(Problem(0, "overloaded", f"this client already has {self._max_pending} calls pending"))
        group = self._pending.add(call, loop)
        self._idle_ticks = 0
        self._calls += 1
        try:
            self._choose(call).add(call)
            return await call.outcome
        finally:
            self._pending.remove(call, group)
            if call.failures:
                self._retries[call.is_look_up].pop(call, None)

    async def close(self) -> None:
        if self._ticker and self._ticker.cancel():
            await asyncio.wait([self._ticker])
        self._disconnect()

    def settled(self, calls: int) -> None:
        self._saved_resends = min(_MOST_SAVED_RESENDS, self._saved_resends + calls)

    def heard(self, on: Link, routes: object) -> None:
        known = self._gateways
        self._gateways = known.after(on.url, on in self._links.current, routes)
        if isinstance(routes, dict) and self._gateways.is_own(routes):
            nodes = routes.get("nodes")
            self._is_large = isinstance(nodes, int) and nodes > _MOST_NODES_THAT_SHARE
        if self._gateways is not known:
            self._links.keep_gateways(self._gateways.urls, on.endpoint)
            self._to_gateways = {}

    def failed(self, call: Call, on: Link, why: Problem) -> None:
        call.note(why)
        call.failed_on = on
        call.copies = 0
        if why.is_rejection:
            call.rejected_by += (on.url,)
        others = [link for link in self._links.current if link.url not in call.rejected_by]
        rejections = len(call.rejected_by)
        # One rejection may be one node's, or another cluster's. Two do if a third node would have to be waited for.
        # So does one that shows that its node knows the API key.
        is_credible = rejections > 1 or call.is_forbidden
        if not others or rejections >= _MOST_REJECTIONS or (is_credible and not any(o.is_well for o in others)):
            call.give_up()
        elif why.is_rejection:
            self._send(call)
        else:
            backoff = min(_LONGEST_BACKOFF_SECONDS, _FIRST_BACKOFF_SECONDS * 2 ** min(call.failures, 10))
            rest = max(0, min(link.rest_until for link in others) - monotonic())
            call.failures += 1
            pause = self._random.uniform(backoff / 2, backoff) + rest
            if pause < call.timeout:
                asyncio.get_running_loop().call_later(pause, self._retry, call)

    def _retry(self, call: Call) -> None:
        if call.outcome.done():
            return
        if not any(self._retries) and self._spend_resend():
            self._send(call)
        else:
            self._retries[call.is_look_up][call] = None

    def _spend_resend(self) -> bool:
        if not self._saved_resends:
            return False
        self._saved_resends -= 1
        self.resends += 1
        return True

    def _send(self, call: Call) -> None:
        self._choose(call).add(call)

    def _choose(self, call: Call) -> Link:
        if self._leaders or self._to_gateways:
            target = call.target()
            gateway = self._to_gateways.get(self._gateways.by_target.get(target, ""))
            if gateway and not gateway.distance and _is_fit(gateway, call):
                return gateway
            for slots, shard, leader in self._leaders:
                if (target in slots or target == shard) and _is_fit(leader, call):
                    return leader
        if self._rest_of_run and _is_fit(self._rest_of_run[-1], call):
            return self._rest_of_run.pop()
        fit = [link for link in self._in_use if _is_fit(link, call)]
        if not fit:
            # If none is well, the leading region has probably been lost, and the next is being elected.
            return min(self._links.current, key=lambda link: (
                link.url in call.rejected_by, link.rest_until > monotonic(), not link.is_well,
                link.distance if link.is_well else link.distance or 3, link is call.failed_on, self._random.random()))
        idlest = min(fit, key=lambda link: link.load)
        self._rest_of_run = [idlest] * min(_CALLS_IN_RUN, 1 + idlest.load // 4)
        return self._rest_of_run.pop()

    def _review(self) -> None:
        self._rest_of_run = []
        well = [link for link in self._links.current if link.is_well]
        nearest = min((link.distance for link in well), default=0)
        self._in_use = [link for link in well if link.distance == nearest][:_MOST_NODES_IN_USE]
        # Where few nodes lead, those are the busiest, and calls are spread instead.
        most_lead = 4 * sum(1 for link in self._in_use if link.leads) >= 3 * len(self._in_use)
        self._leaders = [(slots, SLOTS + shard, link)
                         for link in self._in_use if most_lead for slots, shard in link.leads]

    def _review_gateways(self) -> None:
        now, links = monotonic(), self._links.gateways
        if now - self._counted_since >= 1:
            if links and self._calls >= _RATE_FOR_GATEWAY * len(links) * (now - self._counted_since):
                self._busy_until = now + _STEADY_SECONDS
            self._calls, self._counted_since = 0, now
        if links and not self._is_large and self._pending.count > _LOAD_FOR_GATEWAY * len(links):
            self._behind_until = now + _STEADY_SECONDS
        self._to_gateways = {}
        if self._behind_until <= now < self._busy_until:
            for url, link in links.items():
                if self._gateways.is_own(link.routes):
                    self._to_gateways[url] = link
                else:
                    link.probe()

    async def _run(self) -> None:
        try:
            while self._pending.count or self._idle_ticks < _IDLE_TICKS:
                await asyncio.sleep(1 / TICKS_IN_SECOND)
                self._idle_ticks += 1
                self._tick()
        finally:
            self._disconnect()

    def _disconnect(self) -> None:
        for call in self._pending.calls():
            call.note(Problem(0, "closed", "the client was closed"))
            call.give_up()
        self._links.disconnect()

    def _tick(self) -> None:
        self._links.tick()
        self._review()
        self._review_gateways()
        self._saved_resends = min(_MOST_SAVED_RESENDS, self._saved_resends + _RESENDS_EARNED_IN_TICK)
        for call in [call for pair in zip_longest(*self._retries) for call in pair if call]:
            if not self._spend_resend():
                break
            del self._retries[call.is_look_up][call]
            self._send(call)
        for link in self._links.all:
            if self._in_use and not link.is_well:
                for call in link.surrender(self._spend_resend):
                    call.copies += 1
                    self._send(call)
            elif all(other is link or not other.is_well for other in self._links.current):
                link.bypass(self._spend_resend)


def _is_fit(link: Link, call: Call) -> bool:
    return link.is_well and link is not call.failed_on and link.url not in call.rejected_by
