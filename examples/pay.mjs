// Creates two accounts, pays, and reads a balance. Running it again pays nothing more. Node 18 or later.
//   PAYLEDGER_URL=http://127.0.0.1:7400 PAYLEDGER_API_KEY=... node examples/pay.mjs
// For TLS with the cluster's own authority, set NODE_EXTRA_CA_CERTS=ca.pem.

import { setTimeout as sleep } from 'node:timers/promises';

const urls = process.env.PAYLEDGER_URL.split(',').map(url => url.replace(/\/+$/, ''));

/** Sends the same request to each node in turn until one gives a final answer. */
async function call(path, body, key) {
  const rejectedBy = new Set();
  let problem = 'no answer';
  for (let attempt = 0; attempt < 10 && rejectedBy.size < urls.length; attempt++) {
    const url = urls[attempt % urls.length];
    const answer = await fetch(url + path, {
      method: body ? 'POST' : 'GET',
      headers: {
        authorization: `Bearer ${process.env.PAYLEDGER_API_KEY}`,
        'content-type': 'application/json',
        ...(key && { 'idempotency-key': key }),
      },
      body: JSON.stringify(body),
      redirect: 'error',
      signal: AbortSignal.timeout(5000),
    }).then(async response => ({ response, json: await response.json() })).catch(() => null);

    // A gateway can answer 200 too, but without an id.
    if (answer?.response.ok && answer.json?.id) {
      return { ...answer.json, replayed: answer.response.headers.has('idempotent-replayed') };
    }
    if (answer?.json?.code) problem = `${answer.json.code}: ${answer.json.detail}`;
    if (answer?.json?.retryable === false) {
      // Only a refusal that the ledger has recorded is final. After any other error, the key may have paid.
      if (answer.response.headers.has('idempotent-recorded')) throw new Error(`refused: ${problem}`);
      rejectedBy.add(url);
    }
    if (urls.length === 1) await sleep(1000 * answer?.response.headers.get('retry-after') || 0);
    await sleep(Math.random() * Math.min(2000, 50 * 2 ** attempt));
  }
  throw new Error(`unknown (${problem}): the key may have paid, so send it again later with the same key`);
}

await call('/v1/accounts', { id: 'node-customer', kind: 'customer', currency: 'USD', opening_balance: 10000 });
await call('/v1/accounts', { id: 'node-shop', kind: 'merchant', currency: 'USD' });

// The key comes from the order, so it is the same after a crash.
const payment = await call('/v1/payments',
  { customer: 'node-customer', merchant: 'node-shop', amount: 2500, fee: 75, currency: 'USD' },
  '{node-customer}order-1001');
console.log(payment.replayed ? 'already paid' : 'paid', payment.id);
// JSON.parse rounds numbers above 2^53, so read the balance from its text.
console.log(`balance ${BigInt((await call('/v1/accounts/node-shop')).balance_text)}`);
