// Measures single payments a second, for tools/drills/clients.sh. Each caller waits for one payment before its next.
//   node dist/test/bench.js CLUSTER_JSON fetch|http|pay|payForId CALLERS SECONDS

import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { readFileSync } from 'node:fs';
import http from 'node:http';
import { Ledger, type NewPayment, orThrow, type Payment, taggedKey } from 'payledger';

const CUSTOMERS = 5000;
const MERCHANTS = 200;
const FUNDS = 1e12;
const WARM_UP_SECONDS = 2;

const [file = '', way = '', callers, seconds] = process.argv.slice(2);
const { urls, api_key: apiKey }: { urls: string[]; api_key: string } = JSON.parse(readFileSync(file, 'utf8'));
const ledger = new Ledger({ urls, apiKey });
const agent = new http.Agent({ keepAlive: true });
const run = randomUUID().slice(0, 8);
const names = Array.from({ length: CUSTOMERS + MERCHANTS }, (_, i) => `${run}-${i}`);
const balances = names.map((_, i): number => (i < CUSTOMERS ? FUNDS : 0));
let sent = 0;

const url = () => `${urls[sent % urls.length]}/v1/payments`;
const post = (key: string) => ({
  method: 'POST',
  headers: { authorization: `Bearer ${apiKey}`, 'idempotency-key': key },
});
const ways: Record<string, (key: string, payment: NewPayment) => Promise<Payment | string>> = {
  fetch: async (key, payment) =>
    (await fetch(url(), { ...post(key), body: JSON.stringify(payment) })).json() as Promise<Payment>,
  http: (key, payment) =>
    new Promise((resolve, reject) => {
      const request = http.request(url(), { ...post(key), agent }, (response) => {
        const parts: Buffer[] = [];
        response.on('data', (part) => parts.push(part)).on('end', () => resolve(JSON.parse(parts.join(''))));
      });
      request.on('error', reject).end(JSON.stringify(payment));
    }),
  pay: (key, payment) => ledger.pay(key, payment).then(orThrow),
  payForId: (key, payment) => ledger.payForId(key, payment).then(orThrow),
};
const pay = ways[way] ?? assert.fail(`the ways are ${Object.keys(ways)}`);

async function payUntil(endMs: number): Promise<void> {
  while (performance.now() < endMs) {
    const from = Math.floor(CUSTOMERS * Math.random());
    const to = CUSTOMERS + Math.floor(MERCHANTS * Math.random() ** 4);
    const amount = 100 + (++sent % 9000);
    const payment = { customer: names[from] ?? '', merchant: names[to] ?? '', amount, fee: 3, currency: 'USD' };
    const answer = await pay(taggedKey(payment.customer, `${sent}`), payment);
    assert.ok(
      typeof answer === 'string'
        ? answer.startsWith('pay_')
        : answer.amount === amount && answer.customer === payment.customer,
    );
    balances[from] = (balances[from] ?? 0) - amount;
    balances[to] = (balances[to] ?? 0) + amount - payment.fee;
  }
}

function payFor(duration: number): Promise<unknown> {
  const endMs = performance.now() + 1000 * duration;
  return Promise.all(Array.from({ length: Number(callers) }, () => payUntil(endMs)));
}

await Promise.all(
  names.map((id, i) =>
    ledger
      .createAccount({
        id,
        kind: i < CUSTOMERS ? 'customer' : 'merchant',
        currency: 'USD',
        opening_balance: balances[i],
      })
      .then(orThrow),
  ),
);
await payFor(WARM_UP_SECONDS);
const start = { sent, ms: performance.now(), cpu: process.cpuUsage() };
await payFor(Number(seconds));
const paid = sent - start.sent;
const rate = Math.round((1000 * paid) / (performance.now() - start.ms));
const { user, system } = process.cpuUsage(start.cpu);
const accounts = await Promise.all(names.map((name) => ledger.account(name)));
assert.deepEqual(
  accounts.map((account) => account?.balance),
  balances.map(BigInt),
);
console.log(
  `node ${way}, ${callers} callers: ${rate} payments/s, ${Math.round((user + system) / paid)} us of its CPU each, ${ledger.resends} resends; balances right`,
);
