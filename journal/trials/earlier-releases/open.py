#!/usr/bin/env python3
"""Makes a ledger with one release's programs, and opens it with another's. It uses only commands, HTTP and signals.

    open.py OLD_LAUNCHER NEW_LAUNCHER EMPTY_DIRECTORY FIRST_PORT stopped|killed|rolling
"""
import base64, hmac, http.client, itertools, json, os, subprocess, sys, threading, time
from pathlib import Path

OLD, NEW, ROOT, PORT, STORY = sys.argv[1], sys.argv[2], Path(sys.argv[3]), int(sys.argv[4]), sys.argv[5]
os.environ["PAYLEDGER_JAVA_OPTS"] = "-Xms64m -Xmx380m -XX:TieredStopAtLevel=1"
CUSTOMERS = 20
processes = []
# Each key's path, body and first answer, which is None if it had none.
sent = {}
numbers = itertools.count()


def run(launcher, *arguments, status=0):
    done = subprocess.run([launcher, *map(str, arguments)], capture_output=True, text=True, timeout=300)
    assert status is None or done.returncode == status, (arguments, done)
    return done


def until(condition):
    deadline = time.monotonic() + 180
    while not (result := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.3)
    return result


class Cluster:
    def __init__(self, directory, port):
        self.directory, self.port, self.nodes = directory, port, {}
        self.addresses = [f"127.0.0.1:{port + 2 * node}" for node in range(3)]

    def start(self, launcher, nodes=range(3)):
        self.file = json.loads((self.directory / "cluster.json").read_text())
        for node in nodes:
            with open(self.directory / f"{node}.log", "a") as log:
                self.nodes[node] = subprocess.Popen([launcher, "node", "--dir", self.directory / f"node-{node}"], stdout=log, stderr=log)
            processes.append(self.nodes[node])

    def stop(self, nodes=range(3), kill=False):
        for node in nodes:
            self.nodes[node].kill() if kill else self.nodes[node].terminate()
        for node in nodes:
            self.nodes[node].wait()

    def run(self, launcher, *arguments, status=0):
        return run(launcher, *arguments, "--cluster", self.directory / "cluster.json", status=status)

    def attempt(self, path, body=None, headers={}):
        link = http.client.HTTPConnection("127.0.0.1", self.port + 2 * (next(numbers) % 3), timeout=10)
        try:
            link.request("POST" if body else "GET", "/v1/" + path, body,
                         {"Authorization": "Bearer " + self.file["api_key"], "Content-Type": "application/json", **headers})
            answer = link.getresponse()
            return None if answer.status in (429, 503) else (answer.status, answer.read(), answer.getheader("Idempotent-Replayed"))
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def get(self, path):
        return json.loads(until(lambda: self.attempt(path))[1])

    def write(self, key, path, body, patient):
        body = json.dumps(body)
        send = lambda: self.attempt(path, body, {"Idempotency-Key": key})
        answer = until(send) if patient else send()
        sent[key] = (path, body, answer)
        assert not answer or answer[0] in (201, 402), (key, answer)
        return json.loads(answer[1]).get("id") if answer else None

    def notify(self, **fact):
        body, now = json.dumps({"id": "evt", **fact}), str(int(time.time()))
        signature = hmac.digest(base64.b64decode(self.file["webhook_secret"][6:]), f"evt.{now}.{body}".encode(), "sha256")
        headers = {"webhook-id": "evt", "webhook-timestamp": now, "webhook-signature": "v1," + base64.b64encode(signature).decode()}
        assert until(lambda: self.attempt("notifications", body, headers))[0] == 200

    def sale(self, patient=True):
        n = next(numbers)
        terms = {"customer": f"c{n % CUSTOMERS}", "merchant": "shop", "amount": 1000 + n % 97, "currency": "USD"}
        paid = self.write(f"pay-{n}", "payments", {**terms, "fee": 30, "metadata": {"n": str(n)}}, patient)
        if not patient: return
        self.notify(type="payment.succeeded", payment=paid)
        self.notify(type=["dispute.opened", "dispute.lost", "dispute.won"][n % 3], payment=paid, dispute="dp", amount=50)
        self.write(f"refund-{n}", "refunds", {"payment": paid, "amount": 100, "refund": "re"}, True)
        hold = self.write(f"hold-{n}", "holds", terms, True)
        if n % 3 == 0: self.write(f"end-{n}", f"holds/{hold}/capture", {"amount": 500, "fee": 5}, True)
        if n % 3 == 1: self.write(f"end-{n}", f"holds/{hold}/void", {}, True)
        # Every other payout is refused, and so must its retries be.
        self.write(f"payout-{n}", "transfers", {"from": "shop", "to": "funding:USD", "amount": 10 ** (12 if n % 2 else 2), "currency": "USD"}, True)

    def entries(self, launcher):
        exported = until(lambda: (done := self.run(launcher, "export", "entries", "--format", "jsonl", status=None)).returncode == 0 and done)
        fields = ("transaction", "type", "time", "account", "currency", "amount", "payment", "metadata")
        return sorted(json.dumps([row.get(name) for name in fields]) for row in map(json.loads, exported.stdout.splitlines()))

    def check(self, name, entries):
        """The entries must all be there. Any others must belong to keys that were sent, one transaction to a key."""
        ids = set()
        for key, (path, body, first) in list(sent.items()):
            again = until(lambda: self.attempt(path, body, {"Idempotency-Key": key}))
            assert again == (*first[:2], "true") if first else again[0] == 201, (key, first, again)
            sent[key] = (path, body, again)
            if path == "payments" or path.endswith("capture"): ids.add(json.loads(again[1])["id"])
        now = self.entries(NEW)
        rows = list(map(json.loads, now))
        assert set(entries) <= set(now) and (STORY != "stopped" or entries == now)
        assert {row[0] for row in rows if row[1] == "payment"} == ids
        for account in {row[3] for row in rows}:
            assert self.get("accounts/" + account)["balance"] == sum(row[5] for row in rows if row[3] == account), account
        until(lambda: self.run(NEW, "verify", status=None).returncode != 3)
        self.run(NEW, "verify")
        print(f"{name}: {len(sent)} keys, {len(now)} entries, version {self.get('cluster')['format']}", flush=True)

    def pays(self):
        body = '{"customer":"c0","merchant":"shop","amount":1,"fee":0,"currency":"USD"}'
        assert until(lambda: self.attempt("payments", body, {"Idempotency-Key": "new"}))[::2] == (201, None)


def load(cluster, going, patient, callers):
    def call():
        while going():
            cluster.sale(patient)
    threads = [threading.Thread(target=call, daemon=True) for _ in range(callers)]
    for thread in threads: thread.start()
    return lambda: [thread.join() for thread in threads]


def restore(source, name, entries):
    restored = Cluster(ROOT / ("restored-" + name), PORT + 10)
    run(NEW, "restore", "--from", source, "--dir", restored.directory, *restored.addresses)
    restored.start(NEW)
    restored.check(name, entries)
    restored.pays()
    restored.stop()


def roll(cluster):
    """The steps of docs/operating/upgrading.md, with one node going back."""
    ended = threading.Event()
    join = load(cluster, lambda: not ended.wait(1), True, 1)
    for node, launcher in [(0, NEW), (1, NEW), (0, OLD), (2, NEW), (0, NEW)]:
        print(cluster.run(NEW, "cluster", "can-stop", "--wait", node).stdout, end="", flush=True)
        cluster.stop([node])
        cluster.start(launcher, [node])
    until(lambda: all(node["state"] == "up" for node in cluster.get("status")["nodes"]))
    ended.set()
    join()


def main():
    threading.excepthook = lambda failure: (print("FAILED", repr(failure.exc_value), flush=True), failures.append(failure))
    failures = []
    archive = ["--archive", ROOT / "archive"] if "--archive" in run(OLD, "init", "--help").stdout else []
    cluster = Cluster(ROOT / "cluster", PORT)
    run(OLD, "init", "--dir", cluster.directory, "--shards", 3, *archive, *cluster.addresses)
    cluster.start(OLD)
    accounts = [{"id": f"c{i}", "kind": "customer", "opening_balance": 10 ** 9} for i in range(CUSTOMERS)] + [{"id": "shop", "kind": "merchant"}]
    for account in accounts:
        assert until(lambda: cluster.attempt("accounts", json.dumps({**account, "currency": "USD"})))[0] in (200, 201)
    load(cluster, lambda: len(sent) < 500, True, 8)()
    entries = cluster.entries(OLD)
    if STORY == "rolling":
        roll(cluster)
    elif STORY == "killed":
        killed = threading.Event()
        join = load(cluster, lambda: not killed.is_set(), False, 16)
        until(lambda: len(sent) > 1500)
        killed.set()
        cluster.stop(kill=True)
        join()
        print("unanswered:", sum(not answer for _, _, answer in sent.values()), flush=True)
        cluster.start(NEW)
    else:
        cluster.run(OLD, "backup", "--to", ROOT / "backups")
        now = time.strftime("%Y-%m-%dT%H:%M:%S.999999Z", time.gmtime())
        if archive: until(lambda: (cluster.get("status")["archive"].get("restorable_until") or "") > now)
        cluster.stop()
        restore(ROOT / "backups", "backup", entries)
        if archive: restore(ROOT / "archive", "archive", entries)
        cluster.start(NEW)
    cluster.check(STORY, entries)
    if cluster.get("cluster")["format"] < 7:
        cluster.run(NEW, "cluster", "finalize", 7)
        cluster.run(NEW, "cluster", "finalize", 7)
        cluster.check("finalized", entries)
    cluster.pays()
    cluster.stop([0])
    cluster.start(OLD, [0])
    assert cluster.nodes[0].wait(120) != 0, "the old release must refuse to run"
    cluster.start(NEW, [0])
    until(lambda: cluster.run(NEW, "verify", status=None).returncode == 0)
    assert not failures
    print("passed")


try:
    main()
finally:
    for process in processes: process.kill()
