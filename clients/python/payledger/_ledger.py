import base64
import hmac
import json
import math
import os
import re
import ssl
import time
import uuid
from collections.abc import Awaitable, Callable, Mapping
from datetime import datetime
from typing import Any, Literal, TypeVar, cast
from urllib.parse import quote, urlsplit

from . import documents as api
from ._call import Json
from ._connection import Endpoint
from ._dispatcher import Dispatcher
from ._outcome import Applied, LedgerError, Outcome
from ._pages import Pages
from ._routing import ANYWHERE, account_target, id_target, key_target

T = TypeVar("T")
Time = datetime | str
Order = Literal["asc", "desc"]
Payments = Pages[api.Payment, api.Page[api.Payment]]

_PAGE_ROWS = 1000
_SECRET_PREFIX = "whsec_"
_MINIMAL_END = ',"headers":{"prefer":"return=minimal"}}'
_encode = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False, allow_nan=False, check_circular=False).encode


def tagged_key(payer: str | api.NewPayment | api.NewHold | api.NewTransfer, order: str) -> str:
    """Tags a key with an account, or with a request's payer, which saves a commit.

    The same order under another payer is another key. A card with no customer needs no tag, so its key is the order.
    No release will change what this gives.
    """
    if isinstance(payer, Mapping):
        request = cast(Mapping[str, str], payer)
        if "from" in request:
            is_from_outside = request["from"].startswith(("funding:", "processor:"))
            return tagged_key(request["to" if is_from_outside else "from"], order)
        return _text("an order", order) if request.get("customer") is None else tagged_key(request["customer"], order)
    return f"{{{_text('a payer', payer)}}}{_text('an order', order)}"


class Ledger:
    """A client for one cluster. Make one, and share it between the tasks of one event loop.

    Calls that are pending together share packets, and may be applied in any order. Each is retried with its key until
    it has an answer or its time is up. A write then gives an `Outcome`, and one that is cancelled has an unknown one. A
    look-up gives None if there is no such thing, and raises `LedgerError` if it is refused or unanswered.

    Timeouts are in seconds, and a list's is for each page. A period runs from after `from_` up to and including `to`.
    `ca` is a PEM file with the only authorities to trust.
    """

    def __init__(self, urls: list[str], api_key: str, *, ca: str | os.PathLike[str] | None = None,
                 webhook_secret: str | None = None, timeout: float = 30, attempt_timeout: float = 4,
                 max_pending: int = 100_000) -> None:
        if not urls or isinstance(urls, str):
            raise ValueError("give a list with the URL of at least one node")
        api_key = _text("api_key", api_key).strip()
        if not re.fullmatch("[!-~]+", api_key):
            raise ValueError("an API key is printable ASCII without spaces")
        if webhook_secret is not None and not webhook_secret.startswith(_SECRET_PREFIX):
            raise ValueError(f"a webhook secret starts with {_SECRET_PREFIX}")
        self._signing_key = base64.b64decode(webhook_secret.removeprefix(_SECRET_PREFIX)) if webhook_secret else None
        self._timeout = _positive("timeout", timeout)
        nodes = set(map(_node_url, urls))
        tls = ssl.create_default_context(cafile=ca) if any(url.startswith("https:") for url in nodes) else None
        endpoints = [Endpoint(url, api_key, tls if url.startswith("https:") else None) for url in nodes]
        limits = _positive("attempt_timeout", attempt_timeout), int(_positive("max_pending", max_pending))
        self._dispatcher = Dispatcher(endpoints, *limits)
        # Pages have connections of their own, since a node makes them wait for room, with all that is behind them.
        self._page_dispatcher = Dispatcher(endpoints, *limits)

    async def __aenter__(self) -> "Ledger":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections, as 30 s without a call also do. Pending writes end as unknown."""
        await self._dispatcher.close()
        await self._page_dispatcher.close()

    @property
    def resends(self) -> int:
        """How many times a call was sent again because a node failed, fell silent or had no room."""
        return self._dispatcher.resends + self._page_dispatcher.resends

    async def create_account(self, account: api.NewAccount, *, timeout: float | None = None) -> Outcome[api.Account]:
        """Its id serves as the key: the same definition replays, and another is refused."""
        target = account_target(_text("an id", account["id"]))
        line = _to_json({"path": "/v1/accounts", "body": account})
        return await self._dispatcher.call(line, target, _read_document, self._seconds(timeout))

    async def pay(self, key: str, payment: api.NewPayment, *, timeout: float | None = None) -> Outcome[api.Payment]:
        return await self._write("/v1/payments", key, payment, timeout)

    async def pay_for_id(self, key: str, payment: api.NewPayment, *, timeout: float | None = None) -> Outcome[str]:
        """As `pay`, but only the id comes back, which costs the cluster and the client less."""
        return await self._write("/v1/payments", key, payment, timeout, minimal=True)

    async def transfer(self, key: str, transfer: api.NewTransfer, *,
                       timeout: float | None = None) -> Outcome[api.Transfer]:
        return await self._write("/v1/transfers", key, transfer, timeout)

    async def transact(self, key: str, transaction: api.NewTransaction, *,
                       timeout: float | None = None) -> Outcome[api.Transaction]:
        return await self._write("/v1/transactions", key, transaction, timeout)

    async def reverse(self, key: str, reversal: api.NewReversal, *,
                      timeout: float | None = None) -> Outcome[api.Transaction]:
        return await self._write("/v1/reversals", key, reversal, timeout)

    async def refund(self, key: str, refund: api.NewRefund, *, timeout: float | None = None) -> Outcome[api.Refund]:
        return await self._write("/v1/refunds", key, refund, timeout)

    async def place_hold(self, key: str, hold: api.NewHold, *, timeout: float | None = None) -> Outcome[api.Hold]:
        return await self._write("/v1/holds", key, hold, timeout)

    async def capture_hold(self, key: str, hold: str, capture: api.Capture, *,
                           timeout: float | None = None) -> Outcome[api.Payment]:
        return await self._write(f"/v1/holds/{_escaped(hold)}/capture", key, capture, timeout)

    async def void_hold(self, key: str, hold: str, *, timeout: float | None = None) -> Outcome[api.Hold]:
        return await self._write(f"/v1/holds/{_escaped(hold)}/void", key, {}, timeout)

    async def set_status(self, key: str, account: str, status: api.AccountStatus, *,
                         timeout: float | None = None) -> Outcome[api.AccountUpdate]:
        """Blocks an account's debits, or allows them again. It binds every request that begins after its outcome."""
        return await self._write(f"/v1/accounts/{_escaped(account)}/updates", key, {"status": status}, timeout)

    async def set_terms(self, key: str, merchant: str, terms: api.PayoutTerms, *,
                        timeout: float | None = None) -> Outcome[api.AccountUpdate]:
        """Replaces a merchant's payout terms. They bind every request that begins after its outcome."""
        return await self._write(f"/v1/accounts/{_escaped(merchant)}/updates", key, {"terms": terms}, timeout)

    async def report(self, notification: api.ProcessorNotification, *,
                     timeout: float | None = None) -> Outcome[api.Receipt]:
        """Passes on what a processor said. It needs `webhook_secret`."""
        if self._signing_key is None:
            raise ValueError("make the client with a webhook_secret")
        signing_key, body = self._signing_key, _to_json(notification)
        key = notification.get("payment_key")
        target = key_target(key) if key else id_target(notification.get("payment") or "")
        return await self._dispatcher.call(lambda: _signed(signing_key, body), target, _read_receipt,
                                           self._seconds(timeout))

    async def account(self, account: str, *, timeout: float | None = None) -> api.Account | None:
        path = f"/v1/accounts/{_escaped(account)}"
        return await self._look_up(api.Account, path, account_target(account), "account_not_found", timeout)

    async def account_as_of(self, account: str, as_of: datetime | str, *,
                            timeout: float | None = None) -> api.PastAccount | None:
        """A `datetime` needs its time zone."""
        when = as_of.isoformat() if isinstance(as_of, datetime) else as_of
        path = f"/v1/accounts/{_escaped(account)}?as_of={_escaped(when)}"
        return await self._look_up(api.PastAccount, path, account_target(account), "account_not_found", timeout)

    async def payment(self, payment: str, *, timeout: float | None = None) -> api.Payment | None:
        path = f"/v1/payments/{_escaped(payment)}"
        return await self._look_up(api.Payment, path, id_target(payment), "payment_not_found", timeout)

    async def payment_by_key(self, key: str, *, timeout: float | None = None) -> api.Payment | None:
        """Raises the key's refusal, if it was refused.

        None does not settle an unknown outcome, since the request may still be on its way. Sending it again does.
        """
        path = f"/v1/payments?key={_escaped(key)}"
        return await self._look_up(api.Payment, path, key_target(key), "payment_not_found", timeout)

    async def find_transfer(self, transfer: str, *, timeout: float | None = None) -> api.Transfer | None:
        path = f"/v1/transfers/{_escaped(transfer)}"
        return await self._look_up(api.Transfer, path, id_target(transfer), "transaction_not_found", timeout)

    async def transaction(self, transaction: str, *, timeout: float | None = None) -> api.Transaction | None:
        path = f"/v1/transactions/{_escaped(transaction)}"
        return await self._look_up(api.Transaction, path, id_target(transaction), "transaction_not_found", timeout)

    async def hold(self, hold: str, *, timeout: float | None = None) -> api.Hold | None:
        return await self._look_up(api.Hold, f"/v1/holds/{_escaped(hold)}", id_target(hold), "hold_not_found", timeout)

    async def first_answer(self, key: str, *, timeout: float | None = None) -> api.FirstAnswer | None:
        """What a key of any kind was first answered. None allows no new key: the request may still be on its way."""
        path = f"/v1/keys?key={_escaped(key)}"
        return await self._look_up(api.FirstAnswer, path, key_target(key), "key_not_found", timeout, _having("body"))

    def payments_with_reference(self, reference: str, *, timeout: float | None = None) -> Payments:
        return self._list("/v1/payments", {"reference": _text("a reference", reference)}, timeout)

    def payments_with_charge(self, charge: str, *, timeout: float | None = None) -> Payments:
        """The payments that now show this charge."""
        return self._list("/v1/payments", {"charge": _text("a charge", charge)}, timeout)

    def transactions_with_reference(
            self, reference: str, *, timeout: float | None = None) -> Pages[api.Transaction, api.Page[api.Transaction]]:
        return self._list("/v1/transactions", {"reference": _text("a reference", reference)}, timeout)

    def payments_to(self, merchant: str, *, from_: Time | None = None, to: Time | None = None, order: Order = "asc",
                    limit: int = _PAGE_ROWS, timeout: float | None = None) -> Payments:
        query = {"merchant": merchant, "from": from_, "to": to, "order": order, "limit": limit}
        return self._list("/v1/payments", query, timeout)

    def payments_by(self, customer: str, *, from_: Time | None = None, to: Time | None = None, order: Order = "asc",
                    limit: int = _PAGE_ROWS, timeout: float | None = None) -> Payments:
        query = {"customer": customer, "from": from_, "to": to, "order": order, "limit": limit}
        return self._list("/v1/payments", query, timeout)

    def statement(self, account: str, *, from_: Time | None = None, to: Time | None = None, order: Order = "asc",
                  limit: int = _PAGE_ROWS, timeout: float | None = None) -> Pages[api.StatementLine, api.StatementPage]:
        query = {"from": from_, "to": to, "order": order, "limit": limit}
        return self._list(f"/v1/accounts/{_escaped(account)}/entries", query, timeout)

    async def payable(self, merchant: str, *, timeout: float | None = None) -> api.Payable:
        """What a merchant may spend under its payout terms."""
        return cast(api.Payable, await self._get(f"/v1/accounts/{_escaped(merchant)}/payable", {}, "payable", timeout))

    async def trial_balance(self, *, from_: Time | None = None, to: Time | None = None,
                            timeout: float | None = None) -> api.TrialBalance:
        return cast(api.TrialBalance, await self._get("/v1/trial_balance", {"from": from_, "to": to}, "data", timeout))

    async def partitions(self, *, timeout: float | None = None) -> int:
        """How many partitions the feed has. That grows with the cluster, so ask again now and then."""
        return int((await self._get("/v1/feed", {}, "partitions", timeout))["partitions"])

    async def feed(self, partition: int, cursor: str | None = None, *, timeout: float | None = None) -> api.FeedPage:
        """A partition's transactions in order, from its start or from the cursor of an earlier page."""
        return cast(api.FeedPage, await self._list(f"/v1/feed/{partition:d}", {}, timeout).page(cursor))

    async def feed_after(self, partition: int, after: Time, *, timeout: float | None = None) -> api.FeedPage:
        """The page that follows a time. Go on with `feed` and its cursor."""
        return cast(api.FeedPage, await self._list(f"/v1/feed/{partition:d}", {"from": after}, timeout).page())

    def admin_log(self, *, from_: Time | None = None, limit: int = _PAGE_ROWS,
                  timeout: float | None = None) -> Pages[api.AdminLogEntry, api.Page[api.AdminLogEntry]]:
        """Who changed keys, accounts' statuses, exceptions and the cluster, oldest first. It needs an admin key."""
        return self._list("/v1/admin_log", {"from": from_, "limit": limit}, timeout)

    async def heads(self, *, timeout: float | None = None) -> list[api.ChainHead]:
        """The latest seal of each shard that has records."""
        return cast("list[api.ChainHead]", (await self._get("/v1/heads", {}, "data", timeout))["data"])

    def _list(self, path: str, query: Mapping[str, object], timeout: float | None) -> Pages[Any, Any]:
        query = {"limit": _PAGE_ROWS, **query}
        return Pages(lambda cursor: self._get(path, {**query, "cursor": cursor}, "next_cursor", timeout))

    async def _get(self, path: str, query: Mapping[str, object], field: str, timeout: float | None) -> Any:
        """An answer without the `field` is not the ledger's."""
        fields = "&".join(f"{name}={_escaped(value.isoformat() if isinstance(value, datetime) else str(value))}"
                          for name, value in query.items() if value is not None)
        line = _to_json({"method": "GET", "path": f"{path}?{fields}" if fields else path})
        outcome = await self._page_dispatcher.call(line, ANYWHERE, _having(field), self._seconds(timeout))
        if isinstance(outcome, Applied):
            return outcome.value
        raise LedgerError(outcome.problem, not outcome.problem.is_rejection)

    async def _look_up(self, _kind: Callable[..., T], path: str, target: int, not_found: str,
                       timeout: float | None, read: Callable[[Json], object] | None = None) -> T | None:
        line = _to_json({"method": "GET", "path": path})
        outcome = await self._dispatcher.call(line, target, read or _read_document, self._seconds(timeout), not_found)
        if isinstance(outcome, Applied):
            return cast("T | None", outcome.value)
        raise LedgerError(outcome.problem, not outcome.problem.is_rejection)

    def _write(self, path: str, key: str, body: object, timeout: float | None,
               minimal: bool = False) -> Awaitable[Outcome[Any]]:
        """A path needs no escaping in JSON."""
        line = f'{{"path":"{path}","key":{_to_json(_text("a key", key))},"body":{_to_json(body)}'
        if minimal:
            return self._dispatcher.call(line + _MINIMAL_END, key, _read_id, self._seconds(timeout))
        return self._dispatcher.call(line + "}", key, _read_document, self._seconds(timeout))

    def _seconds(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else _positive("timeout", timeout)


def _to_json(value: object) -> str:
    """Escapes would triple the size of some text, so only a lone surrogate gets one, as UTF-8 has no form for it."""
    text = _encode(value)
    return text if text.isascii() else text.encode(errors="backslashreplace").decode()


def _signed(signing_key: bytes, body: str) -> str:
    message, seconds = f"msg_{uuid.uuid4()}", str(int(time.time()))
    signature = base64.b64encode(hmac.digest(signing_key, f"{message}.{seconds}.{body}".encode(), "sha256")).decode()
    headers = {"webhook-id": message, "webhook-timestamp": seconds, "webhook-signature": f"v1,{signature}"}
    return _to_json({"path": "/v1/notifications", "headers": headers, "body": body})


def _read_document(body: Json) -> object:
    return body if isinstance(body.get("id"), str) else None


def _having(field: str) -> Callable[[Json], object]:
    return lambda body: body if field in body else None


def _read_id(body: Json) -> object:
    return _read_document(body) and body["id"]


def _read_receipt(body: Json) -> object:
    return body if body.get("status") in ("applied", "parked") else None


def _text(name: str, value: str) -> str:
    if not isinstance(value, str) or not value:
        raise ValueError(f"{name} must be a string that is not empty")
    return value


def _escaped(part: str) -> str:
    return quote(_text("an id, a key or a time", part), safe="")


def _positive(name: str, value: float) -> float:
    if not 0 < value < math.inf:
        raise ValueError(f"{name} must be positive and finite")
    return value


def _node_url(given: str) -> str:
    url = urlsplit(given)
    if not re.fullmatch("https?://[!-~]+", given) or re.search("[?#@]", given) or not url.hostname or url.port == 0:
        raise ValueError("a URL is like https://host:7400, with no user, query or fragment")
    return given.rstrip("/")
