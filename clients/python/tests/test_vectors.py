import json
import unittest
from pathlib import Path

from payledger._gateways import Gateways
from payledger._outcome import Problem, is_recorded
from payledger._routing import ANYWHERE, SLOTS, account_target, id_target, key_target

VECTORS = json.loads((Path(__file__).parents[2] / "contract/vectors.json").read_text())


class VectorsTest(unittest.TestCase):
    def test_accounts_keys_and_ids_have_the_published_slots_and_shards(self) -> None:
        for row in VECTORS["accounts"]:
            self.assertEqual(account_target(row["account"]), row["slot"], row)
        for row in VECTORS["keys"]:
            self.assertEqual(key_target(row["key"]), row["slot"], row)
        for row in VECTORS["ids"]:
            self.assertEqual(id_target(row["id"]), ANYWHERE if row["shard"] is None else SLOTS + row["shard"], row)

    def test_calls_go_to_the_published_gateways(self) -> None:
        known = Gateways()
        for row in VECTORS["gateways"]:
            known = known.after(row["from"], row["given"], row["routes"])
            for call in row["calls"]:
                target = key_target(call["key"]) if "key" in call else id_target(call["id"])
                self.assertEqual(known.by_target.get(target), call["to"], row["rule"])

    def test_errors_have_the_published_meanings(self) -> None:
        for row in VECTORS["errors"]:
            problem = Problem(row["status"], row["code"], "")
            meaning = "refused" if is_recorded(problem) else "rejected" if problem.is_rejection else "retry"
            self.assertEqual(meaning, row["means"], row)
