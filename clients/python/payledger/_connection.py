"""One `POST /v1/stream`, whose body is written while its answer is read. The standard library's HTTP cannot do that."""

import asyncio
import json
import re
import ssl
from collections.abc import AsyncIterator
from time import monotonic
from typing import NamedTuple, Protocol
from urllib.parse import urlsplit

from ._names import resolve
from ._outcome import Problem, read_problem

_BUFFER_BYTES = 256 * 1024
_MOST_LINE_BYTES = 16 << 20
_LINES_IN_TURN = 16
# A slow turn of the event loop earns more, so that other tasks do not throttle the answers.
_LEAST_LINES_IN_SECOND = 8000
_decode = json.JSONDecoder().raw_decode


class Endpoint(NamedTuple):
    url: str
    api_key: str
    tls: ssl.SSLContext | None
    # Where to connect, if the URL's name has several addresses.
    address: str | None = None


class Listener(Protocol):
    def receive(self, lines: list[object]) -> None:
        """Takes some lines of the answer."""

    def receiving(self) -> None:
        """Hears that more of an unfinished line has come."""

    def closed(self, why: Problem, retry_after: float) -> None:
        """Is called once, and last."""


class Connection:
    def __init__(self, endpoint: Endpoint, listener: Listener) -> None:
        self._endpoint = endpoint
        self._listener = listener
        self._url = urlsplit(endpoint.url)
        self._writer: asyncio.StreamWriter | None = None
        self._closed = False
        self._room = _LINES_IN_TURN
        # What is written before it has connected.
        self._early = (f"POST {self._url.path}/v1/stream HTTP/1.1\r\nHost: {self._url.netloc}\r\n"
                       f"Authorization: Bearer {endpoint.api_key}\r\nContent-Type: application/x-ndjson\r\n"
                       "Transfer-Encoding: chunked\r\nConnection: close\r\n\r\n").encode()
        self._task = asyncio.create_task(self._run())

    @property
    def is_full(self) -> bool:
        return self._writer is not None and self._writer.transport.get_write_buffer_size() > _BUFFER_BYTES

    def write(self, lines: str, last: bool) -> None:
        data = lines.encode()
        chunk = b"%x\r\n%b\r\n%b" % (len(data), data, b"0\r\n\r\n" if last else b"")
        if self._writer is None:
            self._early += chunk
        elif not self._writer.is_closing():
            self._writer.write(chunk)

    def close(self, why: Problem, retry_after: float = 0) -> None:
        if self._closed:
            return
        self._closed = True
        self._task.cancel()
        if self._writer:
            self._writer.transport.abort()
        self._listener.closed(why, retry_after)

    async def _run(self) -> None:
        try:
            reader, self._writer = await self._connect()
            self._writer.write(self._early)
            await self._read(reader)
        except Exception as error:
            code = "tls_failed" if isinstance(error, ssl.SSLCertVerificationError) else "unreachable"
            self.close(Problem(0, code, f"{self._endpoint.url}: {error}"))

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Each address soon has its own link. Racing them here would leak a socket if the task were cancelled."""
        tls, host = self._endpoint.tls, self._url.hostname or ""
        addresses = await resolve(self._endpoint.address or host)
        while True:
            try:
                return await asyncio.open_connection(
                    addresses.pop(0), self._url.port or (443 if tls else 80),
                    ssl=tls, server_hostname=host if tls else None, limit=_BUFFER_BYTES)
            except OSError as error:
                if not addresses or isinstance(error, ssl.SSLError):
                    raise

    async def _read(self, reader: asyncio.StreamReader) -> None:
        status = 0
        # A gateway may send interim answers first.
        while status < 200:
            head = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").lower()
            status = int(head.partition(" ")[2][:3])
        headers = dict(re.findall(r"\n([^:\r]+): *([^\r]*)", head))
        rest = b""
        async for data in _body(reader, headers):
            rest += data
            if status == 200 and b"\n" not in data:
                self._listener.receiving()
            elif status == 200:
                lines, _, rest = rest.rpartition(b"\n")
                await self._hand_over(lines.split(b"\n"))
            if len(rest) > _MOST_LINE_BYTES:
                raise ValueError("an answer is too long")
        wait = re.fullmatch("[0-9]{1,4}", headers.get("retry-after", ""))
        self.close(read_problem(self._endpoint.url, status, _parse(rest)), int(wait[0]) if wait else 0)

    async def _hand_over(self, lines: list[bytes]) -> None:
        """Callers take a few answers before more are parsed, so that answers do not pile up and start the collector."""
        start = 0
        while start < len(lines):
            if not self._room:
                paused = monotonic()
                await asyncio.sleep(0)
                self._room = max(_LINES_IN_TURN, int((monotonic() - paused) * _LEAST_LINES_IN_SECOND))
            some = lines[start:start + self._room]
            start += len(some)
            self._room -= len(some)
            self._listener.receive(_parse_lines(some))


async def _body(reader: asyncio.StreamReader, headers: dict[str, str]) -> AsyncIterator[bytes]:
    if headers.get("transfer-encoding") == "chunked":
        while size := int((await reader.readuntil(b"\n")).partition(b";")[0], 16):
            async for data in _pieces(reader, size):
                yield data
            await reader.readexactly(2)
    elif "content-length" in headers:
        async for data in _pieces(reader, int(headers["content-length"])):
            yield data
    else:
        while data := await reader.read(_BUFFER_BYTES):
            yield data


async def _pieces(reader: asyncio.StreamReader, size: int) -> AsyncIterator[bytes]:
    while size > 0:
        data = await reader.read(min(size, _BUFFER_BYTES))
        if not data:
            raise EOFError("the answer was cut short")
        size -= len(data)
        yield data


def _parse_lines(lines: list[bytes]) -> list[object]:
    """As one array they share the strings of their fields' names. A line that cannot be read harms no other."""
    together = _parse(b"[%b]" % b",\n".join(lines))
    if isinstance(together, list) and len(together) == len(lines):
        return together
    return [_parse(line) for line in lines]


def _parse(text: bytes) -> object:
    try:
        return _decode(text.decode().lstrip())[0]
    except ValueError:
        return None
