"""Where a call goes first in the ledger, as one number: a slot, or after the slots a shard. A wrong one costs a hop."""

import re
from functools import lru_cache
from hashlib import sha256
from typing import Any, NamedTuple

SLOTS = 16_384
ANYWHERE = -1
_WORD = 2**64 - 1


class SlotRange(NamedTuple):
    slots: range
    shard: int


@lru_cache(maxsize=1 << 14)
def account_target(account: str) -> int:
    hashed = 0
    for character in account.removeprefix("owed:"):
        hashed = 31 * hashed + ord(character)
    mixed = ((hashed + 2**31) % 2**32 - 2**31) & _WORD
    mixed = ((mixed ^ mixed >> 32) * 0x9E3779B97F4A7C15) & _WORD
    mixed = ((mixed ^ mixed >> 29) * 0xBF58476D1CE4E5B9) & _WORD
    return int(mixed ^ mixed >> 32) % SLOTS


def key_target(key: str) -> int:
    tag_end = key.find("}") if key.startswith("{") else -1
    if tag_end > 1:
        return account_target(key[1:tag_end])
    return int.from_bytes(sha256(key.encode(errors="replace")).digest()[14:16], "big") % SLOTS


def id_target(document_id: str) -> int:
    """The shard that made a payment, a transfer, a transaction or a hold."""
    digits = re.match("[^_]*_([0-9a-fA-F]{4})", document_id)
    return SLOTS + int(digits[1], 16) if digits else ANYWHERE


def read_routes(body: Any) -> list[SlotRange] | None:
    """The slots that a node leads, by its answer to `GET /v1/routes`."""
    try:
        return [SlotRange(range(led["from"], led["to"]), int(led["shard"])) for led in body["slots"]]
    except (KeyError, TypeError, ValueError):
        return None
