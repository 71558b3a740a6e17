// Makes many payments at once, with one call for each. They share packets on one stream to each node.
// Running it again pays nothing more. Node 18 or later.
//   PAYLEDGER_URL=http://127.0.0.1:7400 PAYLEDGER_API_KEY=... node examples/stream.mjs [payments] [name]
// For TLS with the cluster's own authority, set NODE_EXTRA_CA_CERTS=ca.pem.

import http from 'node:http';
import https from 'node:https';
import { createInterface } from 'node:readline';
import { setTimeout as sleep } from 'node:timers/promises';

const PACKET_MS = 1;
const SILENCE_MS = 250;
const PATIENCE_MS = 10_000;
const MOST_COPIES = 2;
const AT_ONCE = 4000;

/** One connection to one node. An answer of undefined means that the connection was lost. */
class Stream {
  #waiting = new Map();
  #unsent = [];
  #lastId = 0;
  #request;
  #silence = setTimeout(() => this.#waiting.size && this.#copyCalls(), SILENCE_MS).unref();
  #patience = setTimeout(() => this.#waiting.size && this.close(), PATIENCE_MS).unref();
  silent = false;
  closed = false;

  constructor(url) {
    this.#request = (url.startsWith('https:') ? https : http).request(`${url}/v1/stream`, {
      method: 'POST',
      agent: false,
      headers: { authorization: `Bearer ${process.env.PAYLEDGER_API_KEY}`, prefer: 'return=minimal' },
    });
    this.#request.setNoDelay(true);
    this.#request.on('error', () => this.close()).on('close', () => this.close());
    this.#request.on('response', response => {
      if (response.statusCode !== 200) return this.close();
      response.on('end', () => this.close());
      createInterface({ input: response }).on('line', line => this.#receive(line)).on('error', () => this.close());
    });
  }

  send(call, copies = 0) {
    const id = ++this.#lastId;
    if (this.#waiting.size === 0) this.#restartClocks();
    if (this.#unsent.push(JSON.stringify({ id, ...call })) === 1) setTimeout(() => this.#flush(), PACKET_MS);
    return new Promise(resolve => this.#waiting.set(id, { call, copies, resolve }));
  }

  close() {
    this.closed = true;
    this.#request.destroy();
    this.#waiting.forEach(({ resolve }) => resolve(undefined));
    this.#waiting.clear();
  }

  #restartClocks() {
    this.silent = false;
    this.#silence.refresh();
    this.#patience.refresh();
  }

  /** The calls go to another node too, and the first answer counts. Moving them would starve a cluster that is only slow. */
  #copyCalls() {
    this.silent = true;
    for (const waiting of this.#waiting.values()) {
      const { stream } = nextNode();
      if (stream.silent) break;
      if (waiting.copies >= MOST_COPIES) continue;
      stream.send(waiting.call, waiting.copies + 1).then(answer => answer && waiting.resolve(answer));
      waiting.copies = MOST_COPIES;
    }
    this.#silence.refresh();
  }

  #flush() {
    if (!this.closed) this.#request.write(`${this.#unsent.splice(0).join('\n')}\n`);
  }

  #receive(line) {
    try {
      const answer = JSON.parse(line);
      // A node that is cut off from the others still says 503.
      if (answer.status !== 503) this.#restartClocks();
      this.#waiting.get(answer.id)?.resolve(answer);
      this.#waiting.delete(answer.id);
    } catch {
      this.close();
    }
  }
}

const nodes = process.env.PAYLEDGER_URL.split(',').map(url => ({ url: url.replace(/\/+$/, ''), restUntil: 0 }));
let turn = 0;

/** Takes the nodes in turn, and passes over one that is silent or has just failed. */
function nextNode() {
  for (let tried = 1; ; tried++) {
    const node = nodes[turn++ % nodes.length];
    const silent = node.stream?.silent && !node.stream.closed;
    if ((silent || node.restUntil > Date.now()) && tried <= nodes.length) continue;
    if (node.stream?.closed ?? true) node.stream = new Stream(node.url);
    return node;
  }
}

/** Sends the same call until a node gives a final answer. */
async function call(request) {
  let problem = 'no answer';
  for (let attempt = 0; attempt < 12; attempt++) {
    const node = nextNode();
    const answer = await node.stream.send(request);
    if (answer?.status < 300 && answer.body?.id) return { ...answer.body, replayed: answer.replayed };
    if (answer?.body?.code) problem = `${answer.body.code}: ${answer.body.detail}`;
    else node.restUntil = Date.now() + 2000;
    // Only a refusal that the ledger has recorded is final. After any other error, the key may have paid.
    if (answer?.recorded) throw new Error(`refused: ${problem}`);
    await sleep(Math.random() * Math.min(2000, 20 * 2 ** attempt));
  }
  throw new Error(`unknown (${problem}): the key may have paid, so send it again later with the same key`);
}

const payments = Number(process.argv[2] ?? 1000);
const name = process.argv[3] ?? 'stream';
const customers = Array.from({ length: 100 }, (_, i) => `${name}-customer-${i}`);
const merchant = `${name}-shop`;

await Promise.all([
  ...customers.map(id => ({ id, kind: 'customer', currency: 'USD', opening_balance: 1_000_000_000 })),
  { id: merchant, kind: 'merchant', currency: 'USD' },
].map(body => call({ path: '/v1/accounts', body })));

let order = 0;
let replayed = 0;
await Promise.all(Array.from({ length: AT_ONCE }, async () => {
  while (order < payments) {
    const body = { customer: customers[order % customers.length], merchant, amount: 100, fee: 3, currency: 'USD' };
    // The key comes from the order, so it is the same after a crash.
    const payment = await call({ path: '/v1/payments', key: `${name}-order-${order++}`, body });
    if (payment.replayed) replayed++;
  }
}));
console.log(`${payments} payments, ${replayed} of them already paid`);
// JSON.parse rounds numbers above 2^53, so read the balance from its text.
console.log(`balance ${BigInt((await call({ method: 'GET', path: `/v1/accounts/${merchant}` })).balance_text)}`);
nodes.forEach(node => node.stream?.close());
