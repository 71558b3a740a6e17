import asyncio
import random
from collections.abc import Callable
from urllib.parse import urlsplit

from ._connection import Endpoint
from ._link import TICKS_IN_SECOND, Link
from ._names import resolve

_LOOK_UP_TICKS = 5 * TICKS_IN_SECOND


class Links:
    """Keeps a link for each URL, or for each address of a URL whose name has several, and for each gateway."""

    def __init__(self, endpoints: list[Endpoint], connect: Callable[[Endpoint], Link]) -> None:
        self.current: list[Link] = []
        self.gateways: dict[str, Link] = {}
        # Their names no longer lead to them, but they have calls to finish.
        self._leaving: list[Link] = []
        self._endpoints = endpoints
        self._connect = connect
        self._look_ups: dict[Endpoint, asyncio.Task[None]] = {}
        self._ticks = 0
        self._add(endpoints)

    @property
    def all(self) -> list[Link]:
        return [*self.current, *self.gateways.values(), *self._leaving]

    def keep_gateways(self, urls: tuple[str, ...], like: Endpoint) -> None:
        old = self.gateways
        self.gateways = {url: old.get(url) or self._connect(like._replace(url=url, address=None)) for url in urls}
        self._leaving += [link for url, link in old.items() if url not in urls]

    def tick(self) -> None:
        for link in self._leaving:
            if not link.load:
                link.disconnect()
        self._leaving = [link for link in self._leaving if link.load]
        for link in self.all:
            link.tick()
        if self._ticks % _LOOK_UP_TICKS == 0:
            for endpoint in self._endpoints:
                if endpoint not in self._look_ups or self._look_ups[endpoint].done():
                    self._look_ups[endpoint] = asyncio.create_task(self._look_up(endpoint))
        self._ticks += 1

    def disconnect(self) -> None:
        while self._look_ups:
            self._look_ups.popitem()[1].cancel()
        self._ticks = 0
        for link in self.all:
            link.disconnect()

    async def _look_up(self, endpoint: Endpoint) -> None:
        try:
            found = await resolve(urlsplit(endpoint.url).hostname or "")
        except (OSError, UnicodeError):
            # While the name service fails, the addresses that it last gave are the best there are.
            return
        wanted = {endpoint._replace(address=address) for address in found} if len(found) > 1 else {endpoint}
        gone = [link for link in self.current if link.url == endpoint.url and link.endpoint not in wanted]
        self._leaving += gone
        self.current = [link for link in self.current if link not in gone]
        self._add(list(wanted - {link.endpoint for link in self.current}))

    def _add(self, endpoints: list[Endpoint]) -> None:
        # Each client has its own order, so that many of them cover a large cluster evenly.
        self.current += map(self._connect, random.SystemRandom().sample(endpoints, len(endpoints)))
