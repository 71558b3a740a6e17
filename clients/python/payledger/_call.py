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
    """

    __slots__ = ("line", "_target", "_read", "timeout", "outcome", "failures", "copies", "failed_on", "rejected_by",
                 "_problem")

    def __init__(self, line: str | Callable[[], str], target: int | str, read: Callable[[Json], Any], timeout: float,
                 outcome: asyncio.Future[Outcome[Any]]) -> None:
        self.line = line
        self._target = target
        self._read = read
        self.timeout = timeout
        self.outcome = outcome
        # The attempts that ended with neither a yes nor a no.
        self.failures = 0
        # How often its present attempt has been taken from a silent node.
        self.copies = 0
        # The link on which its last attempt failed.
        self.failed_on: object = None
        # URLs. All the addresses of a name are taken to be one cluster's.
        self.rejected_by: tuple[str, ...] = ()
        self._problem: Problem | None = None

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
        if not is_recorded(problem):
            return problem
        self._end(Refused(problem))
        return None

    def note(self, problem: Problem) -> None:
        # That one node is down says less than the reason that another gave.
        if not self._problem or problem.code != "unreachable":
            self._problem = problem

    def give_up(self) -> None:
        self._end(Unknown(self._problem or Problem(0, "timeout", f"no answer within {self.timeout} s")))

    def _end(self, outcome: Outcome[Any]) -> None:
        if not self.outcome.done():
            self.outcome.set_result(outcome)
