"""Makes the calls of the scenarios that all clients share, as clients/contract/README.md describes."""

import asyncio
import json
import os
import re
import socket
import sys
from typing import Any
from unittest import mock

from payledger import Applied, Ledger, LedgerError, Pages, Refused, Unknown


async def make(ledger: Ledger, order: dict[str, Any]) -> dict[str, Any]:
    method = getattr(ledger, re.sub("([A-Z])", r"_\1", order["call"]).lower())
    options = {name.replace("from", "from_"): value for name, value in order["options"].items()}
    try:
        call = method(*order["args"], **options, timeout=order["timeout_ms"] / 1000)
        result = [row async for row in call] if isinstance(call, Pages) else await call
    except LedgerError as error:
        return {"outcome": "unknown" if error.retryable else "refused", "code": error.problem.code}
    if isinstance(result, Applied):
        return {"outcome": "applied", "value": result.value, "replayed": result.replayed}
    if isinstance(result, (Refused, Unknown)):
        return {"outcome": type(result).__name__.lower(), "code": result.problem.code}
    return {"outcome": "absent"} if result is None else {"outcome": "found", "value": result}


async def answer(ledger: Ledger, order: dict[str, Any]) -> None:
    print(json.dumps({"id": order["id"], **await make(ledger, order)}), flush=True)


async def main() -> None:
    settings = json.loads(os.environ["SETTINGS"])
    if milliseconds := settings.pop("attempt_timeout_ms", None):
        settings["attempt_timeout"] = milliseconds / 1000
    if addresses := settings.pop("addresses", None):
        mock.patch("socket.getaddrinfo", lambda name, port, *_: [
            (socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, port)) for address in addresses]).start()
    async with Ledger(**settings) as ledger, asyncio.TaskGroup() as calls:
        while line := await asyncio.to_thread(sys.stdin.readline):
            calls.create_task(answer(ledger, json.loads(line)))


if __name__ == "__main__":
    asyncio.run(main())
