// A marketplace's month against the simulated processor, which ends by checking the books. MarketplaceTest runs it.
//   node dist/test/marketplace.js CLUSTER_JSON PROCESSOR_URL SALES

import assert from 'node:assert/strict';
import { randomInt } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { Ledger, type Outcome, orThrow, type Transaction } from 'payledger';

const DAYS = 30;
const CALLERS = 2000;
const FRAUD_DAY = 15;
const DISPUTE_FEE = 1500;
const PATIENCE_MS = 180_000;
const currency = 'USD';
const merchants = Array.from({ length: 60 }, (_, i) => `seller-${i}`);
const fraudster = 'seller-1';

const [file = '', processorUrl = '', sales] = process.argv.slice(2);
const cluster: { urls: string[]; api_key: string; webhook_secret: string } = JSON.parse(readFileSync(file, 'utf8'));
const ledger = new Ledger({ urls: cluster.urls, apiKey: cluster.api_key, webhookSecret: cluster.webhook_secret });

/** The first seller of each charged sale, who pays for its disputes. */
const sellers = new Map<string, string>();
/** Sales whose card was never charged. */
const abandoned: { id: string; merchant: string; share: number }[] = [];
/** Sales through a second processor, which this program plays, to be refunded after a payout. */
const returns: { id: string; amount: number }[] = [];
const charges: object[] = [];
const counts = new Map<string, number>();
let blocked = false;

const add = (sums: Map<string, number>, name: string, amount = 1) => sums.set(name, (sums.get(name) ?? 0) + amount);
const total = (amounts: Iterable<number>) => [...amounts].reduce((sum, amount) => sum + amount, 0);

async function settled<T>(send: () => Promise<Outcome<T>>): Promise<Outcome<T>> {
  for (;;) {
    const outcome = await send();
    if (outcome.kind !== 'unknown') return outcome;
    assert.notEqual(outcome.problem.status, 400, outcome.problem.detail);
    await sleep(100);
  }
}

const applied = <T>(send: () => Promise<Outcome<T>>) => settled(send).then(orThrow);

async function eventually<T>(attempt: () => Promise<T>): Promise<T> {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(250)) {
    try {
      return await attempt();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

async function request(url: string, init?: RequestInit): Promise<Response> {
  const response = await fetch(url, init);
  if (!response.ok) assert.fail(`${url}: ${await response.text()}`);
  return response;
}

async function inParallel(count: number, task: (index: number) => Promise<unknown>): Promise<void> {
  let next = 0;
  const caller = async () => {
    while (next < count) await task(next++);
  };
  await Promise.all(Array.from({ length: CALLERS }, caller));
}

async function sendCharges(): Promise<void> {
  while (charges.length > 0) {
    const body = JSON.stringify({ charges: charges.splice(0, 1000) });
    await eventually(async () => (await request(`${processorUrl}/v1/charges`, { method: 'POST', body })).text());
  }
}

function split(index: number) {
  const amount = 100 + randomInt(20_000);
  return { merchant: merchants[index % merchants.length] ?? '', amount, fee: Math.floor(amount / 30) };
}

async function sell(key: string): Promise<void> {
  const first = Math.floor(merchants.length * Math.random() ** 3);
  const share = split(first);
  const splits = [share, split(first + 1), split(first + 7)];
  const cart = { splits, amount: total(splits.map((part) => part.amount)) };
  const card = { processor: 'simulated', currency, reference: `order ${key}` };
  const charge = (amount: number, payment?: string) => {
    sellers.set(key, share.merchant);
    charges.push({ payment_key: key, payment, amount, currency });
  };
  const kind = randomInt(100);
  if (kind < 10) {
    const authorised = { ...card, merchant: share.merchant, amount: cart.amount };
    const hold = await applied(() => ledger.placeHold(key, authorised));
    charge(cart.amount);
    await applied(() => ledger.captureHold(`capture-${key}`, hold.id, cart));
    add(counts, 'captures');
  } else if (kind < 25) {
    charge(cart.amount, await applied(() => ledger.payForId(key, { ...card, ...cart })));
    add(counts, 'carts');
  } else if (kind < 27) {
    const id = await applied(() => ledger.payForId(key, { ...card, ...share }));
    abandoned.push({ id, merchant: share.merchant, share: share.amount - share.fee });
  } else if (kind < 29) {
    const id = await applied(() => ledger.payForId(key, { ...card, ...share, processor: 'other' }));
    await applied(() => ledger.report({ id: key, type: 'payment.succeeded', payment: id }));
    returns.push({ id, amount: share.amount });
  } else {
    charge(share.amount);
    await applied(() => ledger.payForId(key, { ...card, ...share }));
  }
  if (charges.length >= 200) await sendCharges();
}

async function payOut(night: number, from: string): Promise<void> {
  const mustBeBlocked = blocked && from === fraudster;
  const payout = { from, to: `funding:${currency}`, amount: Number.MAX_SAFE_INTEGER, currency, up_to: true };
  const outcome = await settled(() => ledger.transfer(`payout-${night}-${from}`, payout));
  const result = outcome.kind === 'applied' ? 'payouts' : outcome.problem.code;
  if (mustBeBlocked) assert.equal(result, 'account_blocked');
  else assert.match(result, from === fraudster ? /payouts|insufficient|blocked/ : /payouts|insufficient/);
  add(counts, result);
  if (outcome.kind === 'applied') add(counts, 'paid out', outcome.value.amount);
}

/** The payouts run beside the next day's sales. */
async function night(day: number): Promise<void> {
  const refunds = returns.splice(0);
  await Promise.all(merchants.map((merchant) => payOut(day, merchant)));
  await Promise.all(
    refunds.map(({ id, amount }) =>
      applied(() => ledger.refund(`return-${id}`, { payment: id, amount, allow_owed: true })),
    ),
  );
  add(counts, 'refunds after payouts', refunds.length);
}

async function block(): Promise<void> {
  await applied(() => ledger.setStatus('fraud', fraudster, 'debits_blocked'));
  blocked = true;
}

/** Charges each dispute's fee, and returns what the processor collected. The ledger takes back no more than a payment. */
async function readTheReport(): Promise<number> {
  const nets = new Map<string, number>();
  const disputes: { key: string; dispute: string }[] = [];
  const report = await (await request(`${processorUrl}/v1/settlement.csv`)).text();
  for (const row of report.trim().split('\r\n').slice(1)) {
    const [, , category, , key = '', dispute = '', , gross] = row.split(',');
    add(nets, key, Math.round(100 * Number(gross)));
    if (category === 'dispute') disputes.push({ key, dispute });
  }
  await inParallel(disputes.length, (index) => {
    const { key, dispute } = disputes[index] ?? assert.fail();
    const fee = { from: sellers.get(key) ?? '', to: `fees:${currency}`, amount: DISPUTE_FEE, currency };
    return applied(() => ledger.transfer(`fee-${dispute}`, { ...fee, allow_owed: true }));
  });
  add(counts, 'dispute fees', disputes.length);
  return total([...nets.values()].map((net) => Math.max(0, net)));
}

/** A reader of the feed, which knows nothing else. */
class Warehouse {
  readonly balances = new Map<string, number>();
  readonly pending = new Map<string, number>();
  debits = 0;
  /** Each change of a merchant's confirmed money. */
  readonly changes = new Map(merchants.map((merchant) => [merchant, [] as [time: string, amount: number][]]));
  readonly #cursors = new Map<number, string>();

  async catchUp(): Promise<void> {
    const partitions = await eventually(() => ledger.partitions());
    await Promise.all(Array.from({ length: partitions }, (_, partition) => this.#read(partition)));
  }

  async #read(partition: number): Promise<void> {
    for (let more = true; more;) {
      const page = await eventually(() => ledger.feed(partition, this.#cursors.get(partition)));
      for (const record of page.data) this.#take(record);
      this.#cursors.set(partition, page.next_cursor);
      more = page.data.length > 0;
    }
  }

  #take({ time, type, entries, pending = [] }: Transaction): void {
    const confirmed = new Map<string, number>();
    for (const { account, amount } of entries) {
      add(this.balances, account, amount);
      add(confirmed, account, amount);
      this.debits += Math.max(0, -amount);
    }
    for (const { account, amount } of pending) {
      add(this.pending, account, amount);
      add(confirmed, account, -amount);
    }
    for (const [account, amount] of confirmed) {
      if (amount === 0 || account.startsWith('processor:')) continue;
      assert.ok(type !== 'payment', 'a card payment gave money that could be spent');
      this.changes.get(account)?.push([time, amount]);
    }
  }
}

const account = async (id: string) => (await ledger.account(id)) ?? assert.fail(`there is no account ${id}`);
const balance = async (id: string) => Number((await account(id)).balance);

async function checkTheBooks(collected: number): Promise<void> {
  const unconfirmed = new Map<string, number>();
  for (const { merchant, share } of abandoned) add(unconfirmed, merchant, share);
  await eventually(async () => {
    for (const id of merchants) assert.equal(Number((await account(id)).pending), unconfirmed.get(id) ?? 0, id);
  });
  await inParallel(abandoned.length, (index) =>
    applied(() => ledger.report({ id: 'abandoned', type: 'payment.failed', payment: abandoned[index]?.id ?? '' })),
  );

  // Healing may still be finding events that were never pushed.
  const warehouse = new Warehouse();
  await warehouse.catchUp();
  await eventually(async () => {
    const disputed = await balance(`disputes:${currency}`);
    assert.equal((await balance(`processor:simulated:${currency}`)) + disputed, -collected);
    await warehouse.catchUp();
    for (const [id, rebuilt] of warehouse.balances) {
      const { balance, pending } = await account(id);
      assert.deepEqual([balance, pending], [rebuilt, warehouse.pending.get(id) ?? 0].map(BigInt), id);
    }
    const { data } = await ledger.trialBalance();
    const sums = (['debits', 'credits', 'closing'] as const).map((column) =>
      total(data.map((row) => Number(row[column]))),
    );
    assert.deepEqual(sums, [warehouse.debits, warehouse.debits, 0]);
  });
  assert.equal(await balance(`processor:other:${currency}`), 0);
  assert.equal(await balance(`funding:${currency}`), counts.get('paid out'));
  for (const [merchant, changes] of warehouse.changes) {
    let confirmed = 0;
    for (const [time, amount] of changes.sort(([a], [b]) => Number(a > b) - Number(a < b))) {
      confirmed += amount;
      assert.ok(confirmed >= 0, `${merchant} had spent unconfirmed money at ${time}`);
    }
  }
}

await Promise.all(merchants.map((id) => applied(() => ledger.createAccount({ id, kind: 'merchant', currency }))));
const start = performance.now();
for (let day = 1; day <= DAYS; day++) {
  console.log(`day ${day}`);
  const selling = inParallel(Math.ceil(Number(sales) / DAYS), (index) => sell(`sale-${day}-${index}`));
  await Promise.all([selling.then(sendCharges), night(day - 1), day === FRAUD_DAY && block()]);
}
const seconds = (performance.now() - start) / 1000;
await eventually(async () => {
  const { pending } = (await (await request(`${processorUrl}/v1/status`)).json()) as { pending: number };
  assert.equal(pending, 0);
});
await night(DAYS);
await checkTheBooks(await readTheReport());
console.log(`The books are right. ${sales} sales took ${seconds.toFixed(1)} s.`, Object.fromEntries(counts));
