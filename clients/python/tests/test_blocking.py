import asyncio
import multiprocessing
import subprocess
import sys
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import assert_type
from unittest import mock

from payledger import BlockingLedger, Problem, Unknown, or_raise

from .fake_node import FakeNode
from .test_ledger import PAYMENT


class BlockingLedgerTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.node = FakeNode()
        self.addCleanup((await self.node.start()).close)
        self.ledger = self.enterContext(BlockingLedger([self.node.url], "secret", timeout=60, attempt_timeout=600))

    def pay(self, key: str) -> str:
        return assert_type(or_raise(self.ledger.pay_for_id(key, PAYMENT)), str)

    async def test_each_thread_gets_its_own_answer(self) -> None:
        keys, loop = [f"k{i}" for i in range(200)], asyncio.get_running_loop()
        with ThreadPoolExecutor(16) as pool:
            self.assertEqual(await asyncio.gather(*(loop.run_in_executor(pool, self.pay, key) for key in keys)), keys)

    async def test_a_call_that_is_interrupted_as_it_wakes_the_loop_holds_up_no_later_one(self) -> None:
        await asyncio.to_thread(self.pay, "before")
        with mock.patch.object(asyncio.BaseEventLoop, "call_soon_threadsafe", side_effect=KeyboardInterrupt):
            self.assertRaises(KeyboardInterrupt, self.pay, "interrupted")
        later = threading.Thread(target=self.pay, args=["later"], daemon=True)
        later.start()
        await asyncio.to_thread(later.join, 30)
        self.assertIn("later", self.node.keys)

    async def test_a_list_goes_on_past_an_empty_page(self) -> None:
        path = "/v1/payments?limit=1000&charge=ch_1"
        self.node.pages = {path: {"data": [{"id": "a"}], "next_cursor": "1"},
                           f"{path}&cursor=1": {"data": [], "next_cursor": "2"},
                           f"{path}&cursor=2": {"data": [{"id": "b"}], "next_cursor": None}}
        ids = await asyncio.to_thread(lambda: [payment["id"] for payment in self.ledger.payments_with_charge("ch_1")])
        self.assertEqual(ids, ["a", "b"])

    async def test_a_forked_child_and_its_parent_both_go_on_paying(self) -> None:
        await asyncio.to_thread(self.pay, "before")
        child = multiprocessing.get_context("fork").Process(target=self.pay, args=["child"], daemon=True)
        child.start()
        await asyncio.to_thread(child.join, 60)
        await asyncio.to_thread(self.pay, "after")
        self.assertEqual((child.exitcode, self.node.keys), (0, ["before", "child", "after"]))

    async def test_a_thread_and_an_exit_handler_pay_after_the_main_thread_has_returned(self) -> None:
        program = f"""if True:
            import atexit, threading, payledger
            ledger = payledger.BlockingLedger(["http://localhost:{self.node.address[1]}"], "secret")
            pay = lambda key: print(type(ledger.pay(key, {PAYMENT})).__name__)
            # This starts the client's own thread, but is too large to open a connection.
            pay("k" * 1_000_000)
            atexit.register(pay, "handler")
            threading.Thread(target=lambda: (threading.main_thread().join(), pay("thread"))).start()
            """
        said = await asyncio.to_thread(lambda: subprocess.check_output([sys.executable, "-c", program], timeout=120))
        self.assertEqual(said.split(), [b"Unknown", b"Applied", b"Applied"])

    async def test_closing_ends_another_threads_call_as_unknown(self) -> None:
        arrived = asyncio.Event()
        self.node.script = lambda key: arrived.set()
        pending = asyncio.create_task(asyncio.to_thread(self.ledger.pay, "k", PAYMENT))
        await arrived.wait()
        self.ledger.close()
        self.assertEqual(await pending, Unknown(Problem(0, "closed", "the client was closed")))
