// Creates two accounts, pays, and reads a balance. Running it again pays nothing more. Node 18 or later.
//   PAYLEDGER_URL=http://127.0.0.1:7400 PAYLEDGER_API_KEY=... node examples/pay.mjs
// For TLS with the cluster's own authority, set NODE_EXTRA_CA_CERTS=ca.pem.

import { setTimeout as sleep } from 'node:timers/promises';

const urls = process.env.PAYLEDGER_URL.split(',');

/** Sends the same request to each node in turn until one gives a final answer. */
async function call(path, body, key) {
  for (let attempt = 0; attempt < 10; attempt++) {
    const answer = await fetch(new URL(path, urls[attempt % urls.length]), {
      method: body ? 'POST' : 'GET',
      headers: {
        authorization: `Bearer ${process.env.PAYLEDGER_API_KEY}`,
        'content-type': 'application/json',
        ...(key && { 'idempotency-key': key }),
      },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(5000),
    }).then(async response => ({ response, json: await response.json() })).catch(() => null);

    if (answer?.response.ok) return { ...answer.json, replayed: answer.response.headers.has('idempotent-replayed') };
    if (answer?.json.retryable === false) throw new Error(`refused: ${answer.json.code}: ${answer.json.detail}`);
    await sleep(1000 * answer?.response.headers.get('retry-after') || 0);
    await sleep(Math.random() * Math.min(2000, 50 * 2 ** attempt));
  }
  throw new Error('unknown: send it again later with the same key');
}

await call('/v1/accounts', { id: 'node-customer', kind: 'customer', currency: 'USD', opening_balance: 10000 });
await call('/v1/accounts', { id: 'node-shop', kind: 'merchant', currency: 'USD' });

// The key comes from the order, so it is the same after a crash.
const payment = await call('/v1/payments',
  { customer: 'node-customer', merchant: 'node-shop', amount: 2500, fee: 75, currency: 'USD' },
  '{node-customer}order-1001');
console.log(payment.replayed ? 'already paid' : 'paid', payment.id);
console.log('balance', (await call('/v1/accounts/node-shop')).balance);
