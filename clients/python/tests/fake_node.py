import asyncio
import json
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

Answer = dict[str, Any]


def applied(key: str) -> Answer:
    return {"status": 201, "body": {"id": key}}


def failed(status: int, code: str) -> Answer:
    return {"status": status, "body": {"code": code, "retryable": status >= 429}}


class FakeNode:
    """A node on loopback that answers as its test tells it to."""

    def __init__(self) -> None:
        self.url = ""
        self.address = ("", 0)
        self.keys: list[str] = []
        self.packets = 0
        self.slots: list[dict[str, int]] = []
        self.routes: dict[str, Any] = {}
        self.pages: dict[str, Answer] = {}
        self.look_up: Answer | None = None
        # None leaves the call unanswered.
        self.script: Callable[[str], Answer | None] = applied
        # An answer to each whole request. It asks for a rest of a minute.
        self.whole: Answer | None = None

    async def start(self, address: str = "127.0.0.1", port: int = 0) -> asyncio.Server:
        server = await asyncio.start_server(self._serve, address, port)
        self.address = server.sockets[0].getsockname()
        self.url = f"http://{address}:{self.address[1]}"
        return server

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError, asyncio.CancelledError):
            await reader.readuntil(b"\r\n\r\n")
            if self.whole:
                await reader.readuntil(b"\r\n0\r\n\r\n")
                head = f"HTTP/1.1 {self.whole['status']} No\r\nRetry-After: 60\r\n\r\n"
                writer.write((head + json.dumps(self.whole["body"])).encode())
                return
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            while size := int(await reader.readuntil(b"\n"), 16):
                self.packets += 1
                lines = (await reader.readexactly(size + 2))[:-2].splitlines()
                writer.write("".join(self._answer(json.loads(line)) for line in lines).encode())

    def _answer(self, call: dict[str, Any]) -> str:
        answer: Answer | None = {"status": 200, "body": {"slots": self.slots, **self.routes}}
        if call["path"] in self.pages:
            answer = {"status": 200, "body": self.pages[call["path"]]}
        if self.look_up and call["path"].startswith("/v1/accounts/"):
            answer = self.look_up
        if "key" in call:
            self.keys.append(call["key"])
            answer = self.script(call["key"])
        return json.dumps({"id": call["id"], **answer}) + "\n" if answer else ""
