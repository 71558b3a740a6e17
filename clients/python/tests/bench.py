"""Measures single payments a second, for tools/drills/clients.sh. Each caller waits for one payment before its next.

python3 -m tests.bench CLUSTER_JSON urllib|http|blocking|pay|pay_for_id CALLERS SECONDS
"""

import asyncio
import itertools
import json
import random
import sys
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

from payledger import BlockingLedger, Ledger, or_raise, tagged_key
from payledger.documents import NewAccount, NewPayment, Payment

CUSTOMERS, MERCHANTS = 5000, 200
FUNDS, FEE = 10**12, 3
WARM_UP_SECONDS = 1


class Bench:
    def __init__(self, urls: list[str], api_key: str, way: str, callers: int) -> None:
        self.urls, self.api_key, self.way, self.callers = urls, api_key, way, callers
        self.ledger, self.blocking = Ledger(urls, api_key), BlockingLedger(urls, api_key)
        run = uuid.uuid4().hex[:8]
        self.names = [f"{run}-{i}" for i in range(CUSTOMERS + MERCHANTS)]
        self.numbers = itertools.count()
        self.paid: list[tuple[str, str, int]] = []

    def order(self) -> tuple[str, NewPayment]:
        number = next(self.numbers)
        customer = self.names[int(CUSTOMERS * random.random())]
        merchant = self.names[CUSTOMERS + int(MERCHANTS * random.random() ** 4)]
        return tagged_key(customer, str(number)), {
            "customer": customer, "merchant": merchant, "amount": 100 + number % 9000, "fee": FEE, "currency": "USD"}

    def check(self, payment: NewPayment, answer: Payment | str) -> None:
        if isinstance(answer, str):
            assert answer.startswith("pay_")
        else:
            assert answer["amount"] == payment["amount"] and answer["customer"] == payment["customer"]
        self.paid.append((payment["customer"], payment["merchant"], payment["amount"]))

    async def pay_in_task(self, end: float) -> None:
        while time.monotonic() < end:
            key, payment = self.order()
            if self.way == "pay":
                self.check(payment, or_raise(await self.ledger.pay(key, payment)))
            else:
                self.check(payment, or_raise(await self.ledger.pay_for_id(key, payment)))

    def pay_in_thread(self, url: str, end: float) -> None:
        connection = HTTPConnection(url.removeprefix("http://"))
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while time.monotonic() < end:
            key, payment = self.order()
            headers = {"Authorization": f"Bearer {self.api_key}", "Idempotency-Key": key}
            if self.way == "blocking":
                self.check(payment, or_raise(self.blocking.pay(key, payment)))
            elif self.way == "http":
                connection.request("POST", "/v1/payments", json.dumps(payment).encode(), headers)
                self.check(payment, json.load(connection.getresponse()))
            else:
                request = urllib.request.Request(f"{url}/v1/payments", json.dumps(payment).encode(), headers)
                with opener.open(request) as response:
                    self.check(payment, json.load(response))

    async def pay_for(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        if self.way.startswith("pay"):
            await asyncio.gather(*(self.pay_in_task(end) for _ in range(self.callers)))
        else:
            with ThreadPoolExecutor(self.callers) as threads:
                list(threads.map(self.pay_in_thread, itertools.cycle(self.urls), [end] * self.callers))

    async def measure(self, seconds: float) -> None:
        balances = {name: FUNDS if i < CUSTOMERS else 0 for i, name in enumerate(self.names)}
        new = [NewAccount(id=name, kind="customer" if funds else "merchant", currency="USD", opening_balance=funds)
               for name, funds in balances.items()]
        for outcome in await asyncio.gather(*map(self.ledger.create_account, new)):
            or_raise(outcome)
        await self.pay_for(WARM_UP_SECONDS)
        before, start, start_cpu = len(self.paid), time.monotonic(), time.process_time()
        await self.pay_for(seconds)
        paid, took, cpu = len(self.paid) - before, time.monotonic() - start, time.process_time() - start_cpu
        for customer, merchant, amount in self.paid:
            balances[customer] -= amount
            balances[merchant] += amount - FEE
        accounts = await asyncio.gather(*map(self.ledger.account, self.names))
        assert {account["id"]: account["balance"] for account in accounts if account} == balances
        print(f"python {self.way}, {self.callers} callers: {paid / took:.0f} payments/s, {1e6 * cpu / paid:.0f} us of "
              f"its CPU each, {self.ledger.resends + self.blocking.resends} resends; balances right")


if __name__ == "__main__":
    access = json.loads(Path(sys.argv[1]).read_text())
    asyncio.run(Bench(access["urls"], access["api_key"], sys.argv[2], int(sys.argv[3])).measure(float(sys.argv[4])))
