import asyncio
import math

from ._call import Call

_GROUPS_IN_SECOND = 100


class Pending:
    """The calls that have not returned. Those whose deadlines fall together share a timer, as timers are costly."""

    def __init__(self) -> None:
        self.count = 0
        self._groups: dict[int, tuple[set[Call], asyncio.TimerHandle]] = {}

    def add(self, call: Call, loop: asyncio.AbstractEventLoop) -> int:
        """Returns its group, which `remove` needs."""
        group = math.ceil((loop.time() + call.timeout) * _GROUPS_IN_SECOND)
        if group not in self._groups:
            self._groups[group] = set(), loop.call_at(group / _GROUPS_IN_SECOND, self._expire, group)
        self._groups[group][0].add(call)
        self.count += 1
        return group

    def remove(self, call: Call, group: int) -> None:
        calls, timer = self._groups[group]
        calls.remove(call)
        self.count -= 1
        if not calls:
            timer.cancel()
            del self._groups[group]

    def calls(self) -> list[Call]:
        return [call for calls, _ in self._groups.values() for call in calls]

    def _expire(self, group: int) -> None:
        for call in self._groups[group][0]:
            call.give_up()
