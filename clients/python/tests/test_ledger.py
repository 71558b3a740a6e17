import asyncio
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from payledger import Ledger, Problem, Unknown, or_raise, tagged_key
from payledger._routing import key_target
from payledger.documents import NewPayment, NewTransfer

from .fake_node import Answer, FakeNode, applied, failed

PAYMENT = NewPayment(customer="ann", merchant="shop", amount=1, fee=0, currency="USD")


class TaggedKeyTest(unittest.TestCase):
    def test_a_request_is_tagged_with_its_payer(self) -> None:
        card = NewPayment(processor="acme", merchant="shop", amount=1, fee=0, currency="USD")
        self.assertEqual(tagged_key(PAYMENT, "1"), "{ann}1")
        self.assertEqual(tagged_key(card, "1"), "1")
        for source, key in ("shop", "{shop}1"), ("funding:USD", "{ann}1"), ("processor:acme:USD", "{ann}1"):
            transfer: NewTransfer = {"from": source, "to": "ann", "amount": 1, "currency": "USD"}
            self.assertEqual(tagged_key(transfer, "1"), key)


class LedgerTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.node, self.other = FakeNode(), FakeNode()
        for node in self.node, self.other:
            self.addCleanup((await node.start()).close)

    def client(self, *nodes: FakeNode, attempt_timeout: float = 600, max_pending: int = 100_000) -> Ledger:
        """By default no attempt ends and no node counts as silent within a test, however slow the machine."""
        ledger = Ledger([node.url for node in nodes], "secret", timeout=60, attempt_timeout=attempt_timeout,
                        max_pending=max_pending)
        self.addAsyncCleanup(ledger.close)
        return ledger

    async def pay_all(self, ledger: Ledger, count: int) -> None:
        keys = [f"k{i}" for i in range(count)]
        outcomes = await asyncio.gather(*(ledger.pay_for_id(key, PAYMENT) for key in keys))
        self.assertEqual([or_raise(outcome) for outcome in outcomes], keys)

    async def test_calls_that_are_pending_together_share_packets(self) -> None:
        await self.pay_all(self.client(self.node), 5000)
        self.assertEqual(len(self.node.keys), 5000)
        self.assertLess(self.node.packets, 250)

    async def test_a_task_that_slows_the_event_loop_does_not_ration_the_answers(self) -> None:
        paying = asyncio.create_task(self.pay_all(self.client(self.node), 4000))
        turns = 0
        while not paying.done():
            time.sleep(0.05)
            await asyncio.sleep(0)
            turns += 1
        await paying
        self.assertLess(turns, 40)

    async def test_each_call_comes_to_go_to_the_leader_of_its_slot(self) -> None:
        low, high = self.node, self.other
        low.slots, high.slots = [{"from": 0, "to": 8192, "shard": 0}], [{"from": 8192, "to": 16384, "shard": 1}]
        ledger = self.client(low, high)
        async with asyncio.timeout(60):
            while [{key_target(key) // 8192 for key in node.keys} for node in (low, high)] != [{0}, {1}]:
                low.keys, high.keys = [], []
                await self.pay_all(ledger, 200)
        self.assertEqual(len(low.keys + high.keys), 200)

    async def test_a_node_that_calls_itself_slow_is_left_until_it_is_well_again(self) -> None:
        ledger = self.client(self.node, self.other)
        async with asyncio.timeout(60):
            for slow in True, False:
                self.node.routes = {"slow": slow}
                rounds = 0
                while rounds < 5:
                    self.node.keys = []
                    await self.pay_all(ledger, 2000)
                    rounds = rounds + 1 if (not self.node.keys) == slow else 0

    async def test_a_far_node_gets_calls_only_while_every_well_node_is_far(self) -> None:
        ledger = self.client(self.node, self.other)
        near = {"far": False}
        steps = [(True, near, False), (False, near, True), (True, near, False), (True, {"slow": True}, True),
                 (True, {"far": True, "successor": True}, False)]
        async with asyncio.timeout(60):
            for far, others, is_used in steps:
                self.node.routes, self.other.routes = {"far": far}, {**others}
                rounds = 0
                while rounds < 5:
                    self.node.keys = []
                    await self.pay_all(ledger, 2000)
                    rounds = rounds + 1 if bool(self.node.keys) == is_used else 0

    async def test_a_busy_client_comes_to_use_the_gateway_of_its_own_cluster_and_no_others(self) -> None:
        foreign = FakeNode()
        self.addCleanup((await foreign.start()).close)
        gateways = [{"url": self.other.url, "slots": [{"from": 0, "to": 8192, "shard": 0}]},
                    {"url": foreign.url, "slots": [{"from": 8192, "to": 16384, "shard": 1}]}]
        for node, cluster in (self.node, "ours"), (self.other, "ours"), (foreign, "theirs"):
            node.routes = {"cluster": cluster, "version": 1, "url": node.url, "gateways": gateways}
        ledger = self.client(self.node)
        async with asyncio.timeout(60):
            while [{key_target(key) // 8192 for key in node.keys} for node in (self.other, self.node)] != [{0}, {1}]:
                self.node.keys, self.other.keys = [], []
                await self.pay_all(ledger, 500)
        self.assertEqual(foreign.keys, [])

    async def test_a_backlog_does_not_take_a_client_from_the_gateways_of_a_large_cluster(self) -> None:
        gateways = [{"url": self.other.url, "slots": [{"from": 0, "to": 16384, "shard": 0}]}]
        for node in self.node, self.other:
            node.routes = {"cluster": "ours", "version": 1, "url": node.url, "gateways": gateways, "nodes": 19}
            node.script = lambda key: None if key.startswith("stalled") else applied(key)
        ledger = self.client(self.node)
        for _ in range(5):
            await self.pay_all(ledger, 10)
        stalled = asyncio.gather(*(ledger.pay_for_id(f"stalled{i}", PAYMENT) for i in range(2100)))
        async with asyncio.timeout(50):
            while not self.other.keys or self.node.keys:
                self.node.keys = []
                await self.pay_all(ledger, 500)
        await ledger.close()
        await stalled

    async def test_a_call_that_its_node_passes_over_is_sent_again_and_delays_no_others(self) -> None:
        ledger = self.client(self.node, attempt_timeout=0.5)
        for _ in range(5):
            await self.pay_all(ledger, 10)
        self.node.script = lambda key: None if key == "stalled" and self.node.keys.count(key) == 1 else applied(key)
        stalled = asyncio.create_task(ledger.pay_for_id("stalled", PAYMENT))
        while not stalled.done():
            await self.pay_all(ledger, 10)
        self.assertEqual(or_raise(await stalled), "stalled")

    async def test_a_node_that_turns_everything_away_gets_bounded_resends_and_then_every_call(self) -> None:
        self.node.script = lambda key: failed(429, "overloaded")
        start = time.monotonic()
        paid = asyncio.create_task(self.pay_all(self.client(self.node), 8000))
        await asyncio.sleep(2)
        self.assertLessEqual(len(self.node.keys), 8000 + 10_050 + 1000 * (time.monotonic() - start))
        self.node.script = applied
        await paid

    async def test_a_payments_retry_does_not_wait_behind_those_of_look_ups(self) -> None:
        ledger = self.client(self.node)
        self.node.look_up = failed(429, "overloaded")
        look_ups = asyncio.gather(*(ledger.account(f"a{i}") for i in range(15_000)))
        while ledger.resends < 10_500:
            await asyncio.sleep(0.01)
        resends_at: list[int] = []

        def refuse_once(key: str) -> Answer:
            resends_at.append(ledger.resends)
            return applied(key) if len(resends_at) > 1 else failed(429, "overloaded")

        self.node.script = refuse_once
        or_raise(await ledger.pay_for_id("k", PAYMENT))
        self.node.look_up = failed(404, "account_not_found")
        await look_ups
        self.assertLess(resends_at[1] - resends_at[0], 5000)

    async def test_calls_follow_a_name_whose_addresses_change(self) -> None:
        old, kept, added = nodes = self.node, FakeNode(), FakeNode()
        for node, address in (kept, "127.0.0.2"), (added, "127.0.0.3"):
            self.addCleanup((await node.start(address, old.address[1])).close)
        named: list[FakeNode] = []
        self.enterContext(mock.patch("socket.getaddrinfo", lambda *_: [
            (socket.AF_INET, socket.SOCK_STREAM, 0, "", node.address) for node in named]))
        url = f"http://localhost:{old.address[1]}"
        async with Ledger([url], "secret", attempt_timeout=600) as ledger, asyncio.timeout(60):
            for named in [old, kept], [kept, added]:
                while [node for node in nodes if node.keys] != named:
                    old.keys, kept.keys, added.keys = [], [], []
                    await self.pay_all(ledger, 20)
                    await asyncio.sleep(0.05)
        self.assertEqual(ledger.resends, 0)

    async def test_a_name_is_looked_up_while_the_default_executor_is_full(self) -> None:
        loop, done = asyncio.get_running_loop(), threading.Event()
        self.addCleanup(done.set)
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, done.wait)
        async with Ledger([f"http://localhost:{self.node.address[1]}"], "secret") as ledger:
            await self.pay_all(ledger, 1)

    async def test_a_lone_surrogate_is_sent_as_an_escape(self) -> None:
        self.assertEqual(or_raise(await self.client(self.node).pay_for_id("é\ud83d", PAYMENT)), "é\ud83d")

    async def test_a_retry_waits_as_long_as_retry_after_says(self) -> None:
        self.node.whole = failed(503, "unavailable")
        ledger = self.client(self.node)
        self.assertIsInstance(await ledger.pay("k", PAYMENT, timeout=1), Unknown)
        self.assertEqual(ledger.resends, 0)

    async def test_what_is_said_of_a_whole_request_refuses_none_of_its_calls(self) -> None:
        self.node.whole = failed(402, "insufficient_funds")
        self.assertEqual(await self.client(self.node).pay("k", PAYMENT),
                         Unknown(Problem(402, "insufficient_funds", "")))

    async def test_the_only_live_nodes_word_ends_a_forbidden_call(self) -> None:
        self.node.script = lambda key: failed(403, "forbidden")
        dead = await asyncio.start_server(lambda reader, writer: writer.close(), "127.0.0.1")
        self.addCleanup(dead.close)
        self.other.url = f"http://127.0.0.1:{dead.sockets[0].getsockname()[1]}"
        outcome = await asyncio.wait_for(self.client(self.node, self.other).pay_for_id("k", PAYMENT), 20)
        assert isinstance(outcome, Unknown)
        self.assertEqual(outcome.problem.code, "forbidden")

    async def test_a_yes_that_is_not_the_ledgers_is_no_answer(self) -> None:
        self.node.script = lambda key: {"status": 201, "body": {"amount": 1}}
        self.assertIsInstance(await self.client(self.node).pay("k", PAYMENT, timeout=0.3), Unknown)

    async def test_pending_calls_are_bounded_and_cancelling_one_frees_its_place(self) -> None:
        self.node.script = lambda key: None if key == "first" else applied(key)
        ledger = self.client(self.node, max_pending=1)
        first = asyncio.create_task(ledger.pay("first", PAYMENT))
        await asyncio.sleep(0)
        self.assertIsInstance(await ledger.pay("over", PAYMENT), Unknown)
        first.cancel()
        await asyncio.wait([first])
        await self.pay_all(ledger, 1)
        self.assertNotIn("over", self.node.keys)

    async def test_closing_ends_pending_calls_as_unknown(self) -> None:
        self.node.script = lambda key: None
        ledger = self.client(self.node)
        pending = asyncio.create_task(ledger.pay("k", PAYMENT))
        await asyncio.sleep(0)
        await ledger.close()
        self.assertEqual(await pending, Unknown(Problem(0, "closed", "the client was closed")))

    async def test_a_client_serves_one_event_loop_after_another_but_not_two_at_once(self) -> None:
        ledger = self.client(self.node)
        for _ in range(2):
            await asyncio.to_thread(lambda: asyncio.run(self.pay_all(ledger, 1)))
        await self.pay_all(ledger, 1)
        with self.assertRaisesRegex(RuntimeError, "one event loop"):
            await asyncio.to_thread(lambda: asyncio.run(self.pay_all(ledger, 1)))

    async def test_settings_and_arguments_that_cannot_be_sent_raise(self) -> None:
        for urls in [self.node.url + "?a=b"], [self.node.url + "x"], [self.node.url.removeprefix("http://")]:
            with self.assertRaises(ValueError):
                Ledger(urls, "secret")
        with self.assertRaisesRegex(ValueError, "API key"):
            Ledger([self.node.url], "two words")
        with self.assertRaisesRegex(ValueError, "timeout"):
            await self.client(self.node).pay("k", PAYMENT, timeout=0)
