"""The nodes to which the cluster asks busy clients to send each target, by `clients/contract`."""

from typing import Any, NamedTuple
from urllib.parse import urlsplit

from ._routing import SLOTS, read_routes

_MOST = 128


class Gateways(NamedTuple):
    cluster: str = ""
    version: int = -1
    urls: tuple[str, ...] = ()
    by_target: dict[int, str] = {}

    def after(self, url: str, given: bool, routes: Any) -> "Gateways":
        """What is known after an answer to `GET /v1/routes`. Only a URL that was `given` may say which cluster this is.

        A client that reaches a node by another URL than its own is behind a proxy, and must stay there.
        """
        try:
            if routes["url"] != url or (routes["version"] <= self.version if self.is_own(routes) else not given):
                return self
            named = [row for row in routes["gateways"] if _is_like(row["url"], url)][:_MOST]
            by_target = {target: row["url"] for row in reversed(named) for slots, shard in read_routes(row) or []
                         for target in (*range(max(0, slots.start), min(SLOTS, slots.stop)), SLOTS + shard)}
            return Gateways(routes["cluster"], int(routes["version"]), tuple(row["url"] for row in named), by_target)
        except (KeyError, TypeError, ValueError):
            return self

    def is_own(self, routes: Any) -> bool:
        """Whether an answer is from this cluster. A gateway's address may have gone to another."""
        return isinstance(routes, dict) and routes.get("cluster") == self.cluster


def _is_like(named: object, url: str) -> bool:
    try:
        parts = urlsplit(str(named))
        return parts.scheme == urlsplit(url).scheme and bool(parts.hostname) and parts.port != 0
    except ValueError:
        return False
