import asyncio
from collections.abc import Callable
from typing import Any

from ._outcome import Applied, Outcome, Problem, Refused, Unknown, is_recorded, read_problem
from ._routing import key_target

Json = dict[str, Any]
_YES = range(200, 300)


class Call:
    """One request, from its first attempt to its outcome. It has ended when `outcome` is done.

    `line` is its JSON object, without the id. A signature grows old, so a signed line is made for each attempt.
    `target` may be a key, whose hash is taken only where leaders are known.
    `read` reads the body of a yes, or gives None if that is not the ledger's.
    `absent` is the code by which a look-up learns that there is no such thing, which is a yes with the value None.
    """

    __slots__ = ("line", "size", "_target", "_read", "_absent", "timeout", "outcome", "failures", "timeouts",
                 "unserved", "copies", "failed_on", "rejected_by", "_problem")

    def __init__(self, line: str | Callable[[], str], target: int | str, read: Callable[[Json], Any], timeout: float,
                 absent: str | None, outcome: asyncio.Future[Outcome[Any]]) -> None:
        self.line = line
        self.size = len((line if isinstance(line, str) else line()).encode())
        self._target = target
        self._read = read
        self._absent = absent
        self.timeout = timeout
        self.outcome = outcome
        # The attempts that ended with neither a yes nor a no.
        self.failures = 0
        self.timeouts = 0
        # Whether its last attempt got a 503 or no answer.
        self.unserved = False
        # How often its present attempt has been taken from a silent node.
        self.copies = 0
        # The link on which its last attempt failed.
        self.failed_on: object = None
        # URLs. All the addresses of a name are taken to be one cluster's.
        self.rejected_by: tuple[str, ...] = ()
        self._problem: Problem | None = None

    @property
    def is_look_up(self) -> bool:
        return self._absent is not None

    @property
    def is_settled(self) -> bool:
        """Whether it has ended with a yes or a no."""
        return self.outcome.done() and not self.outcome.cancelled() and not isinstance(self.outcome.result(), Unknown)

    def target(self) -> int:
        return key_target(self._target) if isinstance(self._target, str) else self._target

    def conclude(self, url: str, answer: Json) -> Problem | None:
        """Ends the call if the answer, which may be to any attempt, settles it. Otherwise it returns the problem."""
        status, body = answer.get("status"), answer.get("body")
        value = self._read(body) if status in _YES and isinstance(body, dict) else None
        if value is not None:
            self._end(Applied(value, answer.get("replayed") is True))
            return None
        problem = read_problem(url, status, body)
        if problem.status == 404 and problem.code == self._absent and answer.get("recorded") is not True:
            self._end(Applied(None, False))
        elif is_recorded(problem):
            self._end(Refused(problem))
        else:
            return problem
        return None

    def note(self, problem: Problem) -> None:
        self.timeouts += problem.code == "timeout"
        self.unserved = problem.status in (0, 503)
        # That one node is down says less than the reason that another gave.
        if not self._problem or not (self.is_forbidden or problem.code == "unreachable"):
            self._problem = problem

    @property
    def is_forbidden(self) -> bool:
        """Whether a node knows the API key, and forbids it this call."""
        return self._problem is not None and self._problem.status == 403 and self._problem.code == "forbidden"

    def give_up(self) -> None:
        self._end(Unknown(self._problem or Problem(0, "timeout", f"no answer within {self.timeout} s")))

    def _end(self, outcome: Outcome[Any]) -> None:
        if not self.outcome.done():
            self.outcome.set_result(outcome)
