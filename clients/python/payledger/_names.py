import asyncio
import socket
import threading
from concurrent.futures import Future
from contextlib import suppress
from ipaddress import ip_address


async def resolve(host: str) -> list[str]:
    """The addresses of a host, which a thread of its own looks up.

    Asyncio would use an executor, which the application may fill, and which Python shuts when the main thread returns.
    """
    with suppress(ValueError):
        return [str(ip_address(host))]
    found: Future[list[str]] = Future()
    found.set_running_or_notify_cancel()

    def look_up() -> None:
        try:
            found.set_result([str(row[4][0]) for row in socket.getaddrinfo(host, None, 0, socket.SOCK_STREAM)])
        except Exception as error:
            found.set_exception(error)

    try:
        threading.Thread(target=look_up, name="payledger-names", daemon=True).start()
    except RuntimeError:
        # From 3.12, Python starts no thread in a process that is ending.
        look_up()
    return await asyncio.wrap_future(found)
