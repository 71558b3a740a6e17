from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

T = TypeVar("T")
P = TypeVar("P", bound=Mapping[str, Any])


@dataclass(frozen=True)
class Pages(Generic[T, P]):
    """A list. `async for` goes through all its rows, and fetches each page when it is needed."""

    _fetch: Callable[[str | None], Coroutine[Any, Any, P]]

    async def page(self, cursor: str | None = None) -> P:
        """A page that is not the last may be short, or even empty."""
        return await self._fetch(cursor)

    async def __aiter__(self) -> AsyncIterator[T]:
        page: P | None = await self.page()
        while page:
            for row in page["data"]:
                yield row
            page = page["next_cursor"] and await self.page(page["next_cursor"])


@dataclass(frozen=True)
class BlockingPages(Generic[T, P]):
    """`Pages` for a plain `for`."""

    _fetch: Callable[[str | None], P]

    def page(self, cursor: str | None = None) -> P:
        return self._fetch(cursor)

    def __iter__(self) -> Iterator[T]:
        page: P | None = self.page()
        while page:
            yield from page["data"]
            page = page["next_cursor"] and self.page(page["next_cursor"])
