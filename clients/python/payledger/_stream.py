from collections import deque
from itertools import takewhile
from typing import Protocol

from ._call import Call
from ._connection import Connection, Endpoint
from ._outcome import Problem

_MOST_DOUBLINGS = 2
_ROUTES_ID = 0
_ROUTES = f'{{"id":{_ROUTES_ID},"method":"GET","path":"/v1/routes"}}\n'


class StreamOwner(Protocol):
    def answered(self, settled: int) -> None:
        """Hears that the node serves, and how many attempts its latest answers have settled."""

    def failed(self, call: Call, why: Problem, superseded: bool) -> None:
        """Takes an attempt that has ended with neither a yes nor a no."""

    def learn(self, routes: object) -> None:
        """Takes the answer to `GET /v1/routes`."""

    def closed(self, stream: "Stream", retry_after: float) -> None:
        """Is called before the stream's attempts fail."""


class Stream:
    """A connection, and the attempts that it has not answered. A `lasting` one goes on after its first packet."""

    def __init__(self, endpoint: Endpoint, owner: StreamOwner, lasting: bool) -> None:
        self.lasting = lasting
        # By id, from the oldest.
        self.attempts: dict[int, Call] = {}
        # Another node has taken over from these, so only a verdict on them still counts.
        self.superseded: set[int] = set()
        # A line has been answered, which shows that no gateway waits for the end of the request.
        self.opened = False
        # Its latest answers were all 503, which even a node that is cut off from the others gives.
        self.unavailable = False
        self.connection = Connection(endpoint, self)
        self._owner = owner
        self._url = endpoint.url
        self._late = Problem(0, "timeout", f"{endpoint.url} did not answer in time")
        self._last_id = _ROUTES_ID
        # The highest id that has been answered. A node reads in order, so it has reached all before that.
        self._reached = _ROUTES_ID
        self._reached_at_ticks: deque[int] = deque()
        self._quiet_ticks = 0
        self._overtaken_ticks = 0
        self._doublings = 0

    def send(self, calls: list[Call], ask_routes: bool) -> None:
        lines = [_ROUTES] if ask_routes else []
        if not self.attempts:
            self._doublings = 0
        for call in calls:
            # A call that has run out of time before gets longer, so that an answer which is merely slow can come.
            if call.timeouts > self._doublings:
                self._doublings = min(_MOST_DOUBLINGS, call.timeouts)
            self._last_id += 1
            self.attempts[self._last_id] = call
            line = call.line if isinstance(call.line, str) else call.line()
            lines.append(f'{{"id":{self._last_id},{line[1:]}\n')
        self.connection.write("".join(lines), last=not self.lasting)

    def tick(self, attempt_ticks: int) -> None:
        """An attempt's time begins when the node reaches it. Until then it stands in line, which a resend lengthens."""
        patience = attempt_ticks << self._doublings
        self._reached_at_ticks.append(self._reached)
        while len(self._reached_at_ticks) > patience:
            self._fail_before(self._reached_at_ticks.popleft(), self._late)
        copied = takewhile(self.superseded.__contains__, self.attempts)
        is_overtaken = self._quiet_ticks and any(self.attempts[number].is_settled for number in copied)
        self._overtaken_ticks = self._overtaken_ticks + 1 if is_overtaken else 0
        resting = self.lasting and self.opened and not self.attempts
        self._quiet_ticks = 0 if resting and not self.unavailable else self._quiet_ticks + 1
        # Behind a load balancer, only a new connection can lead to another node.
        if self._quiet_ticks > (patience // 4 if resting else patience):
            self.connection.close(self._late)

    def is_silent(self, ticks: int) -> bool:
        return bool(self.attempts) and self._quiet_ticks >= ticks

    def is_overtaken(self, ticks: int) -> bool:
        """Whether it has stayed silent for so long after the copy of one of its oldest calls was settled."""
        return self.is_silent(ticks) and self._overtaken_ticks >= ticks

    def receiving(self) -> None:
        self._quiet_ticks = 0

    def receive(self, lines: list[object]) -> None:
        problems: list[tuple[int, Call, Problem]] = []
        settled = 0
        for line in lines:
            if not isinstance(line, dict) or not isinstance(number := line.get("id"), int):
                continue
            if call := self.attempts.pop(number, None):
                if number > self._reached:
                    self._reached = number
                if problem := call.conclude(self._url, line):
                    problems.append((number, call, problem))
                else:
                    settled += 1
                    self.superseded.discard(number)
            elif number == _ROUTES_ID:
                self.opened = True
                self._owner.learn(line.get("body"))
        served = settled > 0 or any(problem.status != 503 for _, _, problem in problems)
        if settled or problems:
            self.unavailable = not served
        if served:
            self._quiet_ticks = 0
            self._owner.answered(settled)
        for failure in problems:
            self._fail(*failure)

    def closed(self, why: Problem, retry_after: float) -> None:
        self._owner.closed(self, retry_after)
        self._fail_before(self._last_id + 1, why)

    def _fail_before(self, end: int, why: Problem) -> None:
        for late in list(takewhile(lambda number: number < end, self.attempts)):
            self._fail(late, self.attempts.pop(late), why)

    def _fail(self, number: int, call: Call, why: Problem) -> None:
        self._owner.failed(call, why, number in self.superseded)
        self.superseded.discard(number)
