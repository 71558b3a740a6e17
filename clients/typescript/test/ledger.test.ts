import assert from 'node:assert/strict';
import dns from 'node:dns';
import { once } from 'node:events';
import { type AddressInfo, createServer } from 'node:net';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Ledger, orThrow, taggedKey } from 'payledger';
import { keyTarget } from '../src/routing.js';
import { applied, FakeNode, failed } from './fake-node.js';

const PAYMENT = { customer: 'ann', merchant: 'shop', amount: 1, fee: 0, currency: 'USD' };
/** No attempt ends and no node counts as silent within a test, however slow the machine. */
const PATIENT = { apiKey: 'secret', attemptTimeoutMs: 600_000, timeoutMs: 60_000 };

async function payAll(ledger: Ledger, count: number): Promise<void> {
  const keys = Array.from({ length: count }, (_, i) => `k${i}`);
  assert.deepEqual((await Promise.all(keys.map((key) => ledger.payForId(key, PAYMENT)))).map(orThrow), keys);
}

test('calls that are pending together share packets, and each gets its own answer', async (t) => {
  const node = await FakeNode.start(t);
  await payAll(new Ledger({ urls: [node.url], ...PATIENT }), 5000);
  assert.equal(node.keys.length, 5000);
  assert.ok(node.packets < 250, `${node.packets} packets`);
});

test('each call comes to go to the leader of its slot', { timeout: 60_000 }, async (t) => {
  const [low, high] = [await FakeNode.start(t), await FakeNode.start(t)];
  low.slots = [{ from: 0, to: 8192, shard: 0 }];
  high.slots = [{ from: 8192, to: 16_384, shard: 1 }];
  const ledger = new Ledger({ urls: [low.url, high.url], ...PATIENT });
  do {
    low.keys = [];
    high.keys = [];
    await payAll(ledger, 200);
  } while (low.keys.some((key) => keyTarget(key) >= 8192) || high.keys.some((key) => keyTarget(key) < 8192));
  assert.equal(low.keys.length + high.keys.length, 200);
});

test('a node that calls itself slow is left until it is well again', { timeout: 60_000 }, async (t) => {
  const [node, other] = [await FakeNode.start(t), await FakeNode.start(t)];
  const ledger = new Ledger({ urls: [node.url, other.url], ...PATIENT });
  for (const slow of [true, false]) {
    node.routes = { slow };
    for (let rounds = 0; rounds < 5; rounds = (node.keys.length === 0) === slow ? rounds + 1 : 0) {
      node.keys = [];
      await payAll(ledger, 2000);
    }
  }
});

test('the word of the only live node ends a forbidden call', { timeout: 20_000 }, async (t) => {
  const node = await FakeNode.start(t);
  node.script = () => failed(403, 'forbidden');
  const dead = createServer((socket) => socket.destroy());
  await once(dead.listen(0, '127.0.0.1'), 'listening');
  t.after(() => dead.close());
  const urls = [node.url, `http://127.0.0.1:${(dead.address() as AddressInfo).port}`];
  const outcome = await new Ledger({ urls, ...PATIENT }).payForId('k', PAYMENT);
  assert.equal(outcome.kind === 'unknown' && outcome.problem.code, 'forbidden');
});

test('a far node gets calls only while every well node is far', { timeout: 60_000 }, async (t) => {
  const [node, other] = [await FakeNode.start(t), await FakeNode.start(t)];
  const ledger = new Ledger({ urls: [node.url, other.url], ...PATIENT });
  const steps = [
    { own: { far: true }, others: { far: false }, isUsed: false },
    { own: { far: false }, others: { far: false }, isUsed: true },
    { own: { far: true }, others: { far: false }, isUsed: false },
    { own: { far: true }, others: { far: false, slow: true }, isUsed: true },
    { own: { far: true }, others: { far: true, successor: true }, isUsed: false },
  ];
  for (const { own, others, isUsed } of steps) {
    node.routes = own;
    other.routes = others;
    for (let rounds = 0; rounds < 5; rounds = node.keys.length > 0 === isUsed ? rounds + 1 : 0) {
      node.keys = [];
      await payAll(ledger, 2000);
    }
  }
});

test('a busy client comes to use the gateway of its own cluster, and no others', { timeout: 60_000 }, async (t) => {
  const [given, own, foreign] = [await FakeNode.start(t), await FakeNode.start(t), await FakeNode.start(t)];
  const gateways = [
    { url: own.url, slots: [{ from: 0, to: 8192, shard: 0 }] },
    { url: foreign.url, slots: [{ from: 8192, to: 16_384, shard: 1 }] },
  ];
  for (const node of [given, own, foreign])
    node.routes = { cluster: node === foreign ? 'theirs' : 'ours', version: 1, url: node.url, gateways };
  const ledger = new Ledger({ urls: [given.url], ...PATIENT });
  do {
    given.keys = [];
    own.keys = [];
    await payAll(ledger, 500);
  } while (own.keys.some((key) => keyTarget(key) >= 8192) || given.keys.some((key) => keyTarget(key) < 8192));
  assert.deepEqual(foreign.keys, []);
});

test('a backlog does not take a client from the gateways of a large cluster', { timeout: 60_000 }, async (t) => {
  const [given, gateway] = [await FakeNode.start(t), await FakeNode.start(t)];
  const gateways = [{ url: gateway.url, slots: [{ from: 0, to: 16_384, shard: 0 }] }];
  const ledger = new Ledger({ urls: [given.url], ...PATIENT });
  let stalls = true;
  for (const node of [given, gateway]) {
    node.routes = { cluster: 'ours', version: 1, url: node.url, gateways, nodes: 19 };
    node.script = (key) => (stalls && key.startsWith('stalled') ? failed(429, 'overloaded') : applied(key));
  }
  const stalled = Promise.all(Array.from({ length: 2100 }, (_, i) => ledger.payForId(`stalled${i}`, PAYMENT)));
  do {
    given.keys = [];
    await payAll(ledger, 500);
  } while (given.keys.some((key) => key.startsWith('k')));
  stalls = false;
  (await stalled).forEach(orThrow);
});

test('a call that its node passes over is sent again, and delays no others', async (t) => {
  const node = await FakeNode.start(t);
  const ledger = new Ledger({ urls: [node.url], apiKey: 'secret', attemptTimeoutMs: 500 });
  for (let i = 0; i < 5; i++) await payAll(ledger, 10);
  let attempts = 0;
  node.script = (key) => (key === 'stalled' && attempts++ === 0 ? undefined : applied(key));
  let ended = false;
  const stalled = ledger.payForId('stalled', PAYMENT).finally(() => {
    ended = true;
  });
  while (!ended) await payAll(ledger, 10);
  assert.equal(orThrow(await stalled), 'stalled');
});

test('a node that turns everything away gets bounded resends, and then every call', async (t) => {
  const node = await FakeNode.start(t);
  node.script = () => failed(429, 'overloaded');
  const startMs = performance.now();
  const paid = payAll(new Ledger({ urls: [node.url], ...PATIENT }), 8000);
  await sleep(2000);
  assert.ok(node.keys.length <= 8000 + 10_050 + (performance.now() - startMs), `${node.keys.length} attempts`);
  node.script = applied;
  await paid;
});

test("a payment's retry does not wait behind those of look-ups", async (t) => {
  const node = await FakeNode.start(t);
  let reads = 0;
  node.script = () => {
    reads++;
    return failed(429, 'overloaded');
  };
  const ledger = new Ledger({ urls: [node.url], ...PATIENT });
  const lookUps = Promise.all(Array.from({ length: 15_000 }, (_, i) => ledger.account(`a${i}`)));
  while (reads < 25_000) await sleep(10);
  const resendsAt: number[] = [];
  node.script = (key) => (key && resendsAt.push(ledger.resends) > 1 ? applied(key) : failed(429, 'overloaded'));
  orThrow(await ledger.payForId('k', PAYMENT));
  node.script = () => failed(404, 'account_not_found');
  await lookUps;
  assert.ok(Math.max(...resendsAt) - Math.min(...resendsAt) < 5000, `${resendsAt}`);
});

test('calls follow a name whose addresses change', { timeout: 60_000 }, async (t) => {
  const old = await FakeNode.start(t);
  const port = Number(new URL(old.url).port);
  const [kept, added] = [await FakeNode.start(t, '127.0.0.2', port), await FakeNode.start(t, '127.0.0.3', port)];
  let named: FakeNode[] = [];
  t.mock.method(dns, 'lookup', (_name: string, _options: object, done: (error: null, found: object) => void) => {
    const found = named.map(({ url }) => ({ address: new URL(url).hostname, family: 4 }));
    setImmediate(done, null, found);
  });
  const ledger = new Ledger({ urls: [`http://localhost:${port}`], ...PATIENT });
  const nodes = [old, kept, added];
  for (named of [
    [old, kept],
    [kept, added],
  ]) {
    do {
      for (const node of nodes) node.keys = [];
      await payAll(ledger, 20);
      await sleep(50, undefined, { signal: t.signal });
    } while (nodes.some((node) => named.includes(node) !== node.keys.length > 0));
  }
  assert.equal(ledger.resends, 0);
});

test('a retry waits as long as Retry-After says', async (t) => {
  const node = await FakeNode.start(t);
  node.whole = { ...failed(503, 'unavailable'), headers: { 'retry-after': '60' } };
  const ledger = new Ledger({ urls: [node.url], ...PATIENT });
  assert.equal((await ledger.pay('k', PAYMENT, { timeoutMs: 1000 })).kind, 'unknown');
  assert.equal(ledger.resends, 0);
});

test('what is said of a whole request refuses none of its calls', async (t) => {
  const node = await FakeNode.start(t);
  node.whole = failed(402, 'insufficient_funds');
  assert.equal((await new Ledger({ urls: [node.url], ...PATIENT }).pay('k', PAYMENT)).kind, 'unknown');
});

test("a yes that is not the ledger's is no answer", async (t) => {
  const node = await FakeNode.start(t);
  node.script = () => ({ status: 201, body: { amount: 1 } });
  const ledger = new Ledger({ urls: [node.url], ...PATIENT });
  assert.equal((await ledger.pay('k', PAYMENT, { timeoutMs: 300 })).kind, 'unknown');
});

test('a call past maxPending is unknown and unsent', async (t) => {
  const node = await FakeNode.start(t);
  const ledger = new Ledger({ urls: [node.url], ...PATIENT, maxPending: 1 });
  const [first, over] = await Promise.all([ledger.pay('first', PAYMENT), ledger.pay('over', PAYMENT)]);
  orThrow(first);
  assert.throws(() => orThrow(over), { retryable: true, message: /^overloaded/ });
  orThrow(await ledger.pay('next', PAYMENT));
  assert.deepEqual(node.keys, ['first', 'next']);
});

test('settings and arguments that cannot be sent throw at once', async (t) => {
  const { url } = await FakeNode.start(t);
  for (const urls of [[], [`${url}?a=b`], [url.replace('http', 'ftp')]])
    assert.throws(() => new Ledger({ urls, apiKey: 'k' }), TypeError);
  assert.throws(() => new Ledger({ urls: [url], apiKey: 'two words' }), /API key/);
  const ledger = new Ledger({ urls: [url], apiKey: 'k' });
  assert.throws(
    () => ledger.createAccount({ id: 'a', kind: 'customer', currency: 'USD', opening_balance: Number.NaN }),
    /opening_balance is NaN/,
  );
  assert.throws(() => ledger.pay('k', PAYMENT, { timeoutMs: 0 }), /timeoutMs/);
  assert.throws(() => taggedKey('ann', undefined as unknown as string), /an id/);
});

test('a request is tagged with its payer', () => {
  const money = { amount: 1, currency: 'USD' };
  assert.equal(taggedKey({ customer: 'ann', merchant: 'shop', fee: 0, ...money }, '1'), '{ann}1');
  assert.equal(taggedKey({ processor: 'acme', merchant: 'shop', fee: 0, ...money }, '1'), '1');
  assert.equal(taggedKey({ from: 'shop', to: 'ann', ...money }, '1'), '{shop}1');
  assert.equal(taggedKey({ from: 'funding:USD', to: 'ann', ...money }, '1'), '{ann}1');
  assert.equal(taggedKey({ from: 'processor:acme:USD', to: 'ann', ...money }, '1'), '{ann}1');
});
