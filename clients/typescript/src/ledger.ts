import { createHmac, randomUUID } from 'node:crypto';
import type { Request } from './call.js';
import { Dispatcher } from './dispatcher.js';
import type * as api from './documents.js';
import { isRejection, type JsonObject, LedgerError, type Outcome } from './outcome.js';
import { Pages } from './pages.js';
import { LONGEST_TIMEOUT_MS } from './pending.js';
import {
  readAccount,
  readDocument,
  readFirstAnswer,
  readId,
  readList,
  readPage,
  readPartitions,
  readPastAccount,
  readPayable,
  readReceipt,
  readStatementPage,
  readTrialBalance,
} from './readers.js';
import { ANYWHERE, accountTarget, idTarget, keyTarget } from './routing.js';

export interface CallOptions {
  /** How long a call may take, retries included. The default is 30 seconds. */
  timeoutMs?: number;
}

export interface LedgerOptions extends CallOptions {
  /** Any node answers any call. Give several, so that the client can fail over. */
  urls: string[];
  apiKey: string;
  /** The only authorities to trust, as PEM text. By default Node's are trusted. */
  ca?: string;
  /** The secret that signs notifications. */
  webhookSecret?: string;
  /** How long one attempt may take. The default is 4 seconds. */
  attemptTimeoutMs?: number;
  /** How many calls may be pending. Further ones are unsent, and unknown at once. The default is 100,000. */
  maxPending?: number;
}

/** After `from`, up to and including `to`. A `Date` has only milliseconds, so give the ledger's own times as strings. */
export interface Period extends CallOptions {
  from?: Date | string;
  to?: Date | string;
}

/** The timeout is for each page. */
export interface ListOptions extends Period {
  order?: 'asc' | 'desc';
  /** The most rows in a page. The default is 1,000, which is also the limit. */
  limit?: number;
}

type Query = Record<string, Date | string | number | undefined>;
type Reader<T> = (body: JsonObject) => T | undefined;

const PAGE_ROWS = 1000;
const SECRET_PREFIX = 'whsec_';

/**
 * Tags an id with an account, or with a request's payer, which saves a commit. The same id under another payer is another key.
 * A card with no customer needs no tag, so its key is the id. No release will change what this gives.
 */
export function taggedKey(payer: string | api.NewPayment | api.NewHold | api.NewTransfer, id: string): string {
  if (typeof payer !== 'object') return `{${text('a payer', payer)}}${text('an id', id)}`;
  if ('from' in payer) return taggedKey(/^(funding|processor):/.test(payer.from) ? payer.to : payer.from, id);
  return typeof payer.customer === 'string' ? taggedKey(payer.customer, id) : text('an id', id);
}

/**
 * A client for one cluster. Make one and share it; it needs no closing.
 *
 * Calls that are pending together share packets, and may be applied in any order. Each is retried with its key until it has an
 * answer or its time is up. A write then gives an `Outcome`. A look-up gives undefined if there is no such thing, and rejects with
 * a `LedgerError` if it is refused or unanswered. An argument that cannot be sent throws a `TypeError`.
 */
export class Ledger {
  readonly #dispatcher: Dispatcher;
  /** Pages have connections of their own, since a node makes them wait for room, with all that is behind them. */
  readonly #pageDispatcher: Dispatcher;
  readonly #timeoutMs: number;
  readonly #signingKey: Buffer | undefined;

  constructor({
    urls,
    apiKey,
    ca,
    webhookSecret,
    timeoutMs = 30_000,
    attemptTimeoutMs = 4000,
    maxPending = 100_000,
  }: LedgerOptions) {
    if (!Array.isArray(urls) || urls.length === 0)
      throw new TypeError('give an array with the URL of at least one node');
    const key = text('apiKey', apiKey).trim();
    if (!/^[!-~]+$/.test(key)) throw new TypeError('an API key is printable ASCII without spaces');
    if (webhookSecret?.startsWith(SECRET_PREFIX) === false)
      throw new TypeError(`a webhook secret starts with ${SECRET_PREFIX}`);
    this.#signingKey = webhookSecret ? Buffer.from(webhookSecret.slice(SECRET_PREFIX.length), 'base64') : undefined;
    this.#timeoutMs = positive('timeoutMs', timeoutMs);
    const endpoints = [...new Set(urls.map(nodeUrl))].map((url) => ({ url, apiKey: key, ca }));
    const limits = [positive('attemptTimeoutMs', attemptTimeoutMs), positive('maxPending', maxPending)] as const;
    this.#dispatcher = new Dispatcher(endpoints, ...limits);
    this.#pageDispatcher = new Dispatcher(endpoints, ...limits);
  }

  /** How many times a call was sent again because a node failed, fell silent or had no room. */
  get resends(): number {
    return this.#dispatcher.resends + this.#pageDispatcher.resends;
  }

  /** Its id serves as the key: the same definition replays, and another is refused. */
  createAccount(account: api.NewAccount, options?: CallOptions): Promise<Outcome<api.Account>> {
    const id = text('an id', account.id);
    const members = toMembers({ path: '/v1/accounts', body: account });
    return this.#call({ members, target: accountTarget(id), read: readAccount }, options);
  }

  pay(key: string, payment: api.NewPayment, options?: CallOptions): Promise<Outcome<api.Payment>> {
    return this.#write('/v1/payments', key, payment, options);
  }

  /** As `pay`, but only the id comes back, which costs the cluster and the client less. */
  payForId(key: string, payment: api.NewPayment, options?: CallOptions): Promise<Outcome<string>> {
    return this.#write('/v1/payments', key, payment, options, readId, { prefer: 'return=minimal' });
  }

  transfer(key: string, transfer: api.NewTransfer, options?: CallOptions): Promise<Outcome<api.Transfer>> {
    return this.#write('/v1/transfers', key, transfer, options);
  }

  transact(key: string, transaction: api.NewTransaction, options?: CallOptions): Promise<Outcome<api.Transaction>> {
    return this.#write('/v1/transactions', key, transaction, options);
  }

  reverse(key: string, reversal: api.NewReversal, options?: CallOptions): Promise<Outcome<api.Transaction>> {
    return this.#write('/v1/reversals', key, reversal, options);
  }

  refund(key: string, refund: api.NewRefund, options?: CallOptions): Promise<Outcome<api.Refund>> {
    return this.#write('/v1/refunds', key, refund, options);
  }

  placeHold(key: string, hold: api.NewHold, options?: CallOptions): Promise<Outcome<api.Hold>> {
    return this.#write('/v1/holds', key, hold, options);
  }

  captureHold(key: string, hold: string, capture: api.Capture, options?: CallOptions): Promise<Outcome<api.Payment>> {
    return this.#write(`/v1/holds/${escaped(hold)}/capture`, key, capture, options);
  }

  voidHold(key: string, hold: string, options?: CallOptions): Promise<Outcome<api.Hold>> {
    return this.#write(`/v1/holds/${escaped(hold)}/void`, key, {}, options);
  }

  /** Blocks an account's debits, or allows them again. It binds every request that begins after its outcome. */
  setStatus(
    key: string,
    account: string,
    status: api.AccountStatus,
    options?: CallOptions,
  ): Promise<Outcome<api.AccountUpdate>> {
    return this.#write(`/v1/accounts/${escaped(account)}/updates`, key, { status }, options);
  }

  /** Replaces a merchant's payout terms. They bind every request that begins after its outcome. */
  setTerms(
    key: string,
    merchant: string,
    terms: api.PayoutTerms,
    options?: CallOptions,
  ): Promise<Outcome<api.AccountUpdate>> {
    return this.#write(`/v1/accounts/${escaped(merchant)}/updates`, key, { terms }, options);
  }

  /** Passes on what a processor said. It needs `webhookSecret`. */
  report(notification: api.ProcessorNotification, options?: CallOptions): Promise<Outcome<api.Receipt>> {
    const signingKey = this.#signingKey;
    if (!signingKey) throw new TypeError('make the client with a webhookSecret');
    const body = toJson(notification);
    const members = () => {
      const id = `msg_${randomUUID()}`;
      const seconds = String(Math.floor(Date.now() / 1000));
      const signature = createHmac('sha256', signingKey).update(`${id}.${seconds}.${body}`).digest('base64');
      const headers = { 'webhook-id': id, 'webhook-timestamp': seconds, 'webhook-signature': `v1,${signature}` };
      return toMembers({ path: '/v1/notifications', headers, body });
    };
    const { payment, payment_key: key }: { payment?: string; payment_key?: string } = notification;
    const target = key ? keyTarget(key) : idTarget(payment ?? '');
    return this.#call({ members, target, read: readReceipt }, options);
  }

  account(id: string, options?: CallOptions): Promise<api.Account | undefined> {
    return this.#lookUp(`/v1/accounts/${escaped(id)}`, accountTarget(id), 'account_not_found', options, readAccount);
  }

  /** A `Date` has only milliseconds, so give the ledger's own times as the strings that they are. */
  accountAsOf(id: string, time: Date | string, options?: CallOptions): Promise<api.PastAccount | undefined> {
    const path = `/v1/accounts/${escaped(id)}?as_of=${escaped(time instanceof Date ? time.toISOString() : time)}`;
    return this.#lookUp(path, accountTarget(id), 'account_not_found', options, readPastAccount);
  }

  payment(id: string, options?: CallOptions): Promise<api.Payment | undefined> {
    return this.#lookUp(`/v1/payments/${escaped(id)}`, idTarget(id), 'payment_not_found', options);
  }

  /**
   * Rejects with the key's refusal, if it was refused. Undefined does not settle an unknown outcome, since the request may still
   * be on its way. Sending it again does.
   */
  paymentByKey(key: string, options?: CallOptions): Promise<api.Payment | undefined> {
    return this.#lookUp(`/v1/payments?key=${escaped(key)}`, keyTarget(key), 'payment_not_found', options);
  }

  findTransfer(id: string, options?: CallOptions): Promise<api.Transfer | undefined> {
    return this.#lookUp(`/v1/transfers/${escaped(id)}`, idTarget(id), 'transaction_not_found', options);
  }

  transaction(id: string, options?: CallOptions): Promise<api.Transaction | undefined> {
    return this.#lookUp(`/v1/transactions/${escaped(id)}`, idTarget(id), 'transaction_not_found', options);
  }

  hold(id: string, options?: CallOptions): Promise<api.Hold | undefined> {
    return this.#lookUp(`/v1/holds/${escaped(id)}`, idTarget(id), 'hold_not_found', options);
  }

  /** What a key of any kind was first answered. Undefined allows no new key, since the request may still be on its way. */
  firstAnswer(key: string, options?: CallOptions): Promise<api.FirstAnswer | undefined> {
    return this.#lookUp(`/v1/keys?key=${escaped(key)}`, keyTarget(key), 'key_not_found', options, readFirstAnswer);
  }

  paymentsWithReference(reference: string, options?: CallOptions): Pages<api.Payment> {
    return this.#list('/v1/payments', { reference: text('a reference', reference) }, options);
  }

  /** The payments that now show this charge. */
  paymentsWithCharge(charge: string, options?: CallOptions): Pages<api.Payment> {
    return this.#list('/v1/payments', { charge: text('a charge', charge) }, options);
  }

  transactionsWithReference(reference: string, options?: CallOptions): Pages<api.Transaction> {
    return this.#list('/v1/transactions', { reference: text('a reference', reference) }, options);
  }

  paymentsTo(merchant: string, options?: ListOptions): Pages<api.Payment> {
    return this.#list('/v1/payments', { merchant: text('a merchant', merchant) }, options);
  }

  paymentsBy(customer: string, options?: ListOptions): Pages<api.Payment> {
    return this.#list('/v1/payments', { customer: text('a customer', customer) }, options);
  }

  statement(account: string, options?: ListOptions): Pages<api.StatementLine, api.StatementPage> {
    return this.#list(`/v1/accounts/${escaped(account)}/entries`, {}, options, readStatementPage);
  }

  /** What a merchant may spend under its payout terms. */
  payable(merchant: string, options?: CallOptions): Promise<api.Payable> {
    return this.#get(`/v1/accounts/${escaped(merchant)}/payable`, {}, options?.timeoutMs, readPayable);
  }

  trialBalance({ from, to, timeoutMs }: Period = {}): Promise<api.TrialBalance> {
    return this.#get('/v1/trial_balance', { from, to }, timeoutMs, readTrialBalance);
  }

  /** How many partitions the feed has. That grows with the cluster, so ask again now and then. */
  partitions(options?: CallOptions): Promise<number> {
    return this.#get('/v1/feed', {}, options?.timeoutMs, readPartitions);
  }

  /** A partition's transactions in order, from its start or from the cursor of an earlier page. */
  feed(partition: number, cursor?: string | null, options?: CallOptions): Promise<api.FeedPage> {
    return this.#feed(partition, { cursor: cursor ?? undefined }, options);
  }

  /** The page that follows a time. Go on with `feed` and its cursor. */
  feedAfter(partition: number, time: Date | string, options?: CallOptions): Promise<api.FeedPage> {
    return this.#feed(partition, { from: time instanceof Date ? time : text('a time', time) }, options);
  }

  /** Who changed keys, accounts' statuses, exceptions and the cluster, oldest first. It needs an admin key. */
  adminLog(options?: Omit<ListOptions, 'to' | 'order'>): Pages<api.AdminLogEntry> {
    return this.#list('/v1/admin_log', {}, options);
  }

  /** The latest seal of each shard that has records. */
  heads(options?: CallOptions): Promise<api.ChainHead[]> {
    return this.#get('/v1/heads', {}, options?.timeoutMs, readList<api.ChainHead>);
  }

  #feed(partition: number, query: Query, options?: CallOptions): Promise<api.FeedPage> {
    const path = `/v1/feed/${escaped(String(partition))}`;
    return this.#get<api.FeedPage>(path, { ...query, limit: PAGE_ROWS }, options?.timeoutMs, readPage);
  }

  #list<T, P extends api.Page<T>>(
    path: string,
    query: Query,
    { from, to, order, limit = PAGE_ROWS, timeoutMs }: ListOptions = {},
    read: Reader<P> = readPage,
  ): Pages<T, P> {
    return new Pages((cursor) => this.#get(path, { ...query, from, to, order, limit, cursor }, timeoutMs, read));
  }

  async #get<T>(path: string, query: Query, timeoutMs: number | undefined, read: Reader<T>): Promise<T> {
    const fields = Object.entries(query).flatMap(([name, value]) =>
      value === undefined ? [] : `${name}=${escaped(value instanceof Date ? value.toISOString() : String(value))}`,
    );
    const members = toMembers({ method: 'GET', path: fields.length === 0 ? path : `${path}?${fields.join('&')}` });
    const request = { members, target: ANYWHERE, read };
    const outcome = await this.#call(request, { timeoutMs: timeoutMs ?? this.#timeoutMs }, this.#pageDispatcher);
    if (outcome.kind === 'applied') return outcome.value;
    throw new LedgerError(outcome.problem, !isRejection(outcome.problem));
  }

  #write<T>(
    path: string,
    key: string,
    body: object,
    options?: CallOptions,
    read: Reader<T> = readDocument,
    headers?: object,
  ): Promise<Outcome<T>> {
    const members = toMembers({ path, key: text('a key', key), headers, body });
    return this.#call({ members, target: key, read }, options);
  }

  async #lookUp<T>(
    path: string,
    target: number,
    notFound: string,
    options?: CallOptions,
    read: Reader<T> = readDocument,
  ): Promise<T | undefined> {
    const members = toMembers({ method: 'GET', path });
    const outcome = await this.#call<T | undefined>({ members, target, read, absent: notFound }, options);
    if (outcome.kind === 'applied') return outcome.value;
    throw new LedgerError(outcome.problem, !isRejection(outcome.problem));
  }

  #call<T>(request: Request<T>, options?: CallOptions, dispatcher = this.#dispatcher): Promise<Outcome<T>> {
    return dispatcher.call(request, positive('timeoutMs', options?.timeoutMs ?? this.#timeoutMs));
  }
}

function toMembers(line: object): string {
  return toJson(line).slice(1, -1);
}

/** JSON has NaN as null, which the ledger would take for a field that was left out. */
function toJson(value: object): string {
  const json = JSON.stringify(value);
  if (!json.includes('null')) return json;
  return JSON.stringify(value, (name, field) => {
    if (typeof field === 'number' && !Number.isFinite(field)) throw new TypeError(`${name} is ${field}`);
    return field;
  });
}

function text(name: string, value: string): string {
  if (typeof value !== 'string' || value === '') throw new TypeError(`${name} must be a string that is not empty`);
  return value;
}

function escaped(part: string): string {
  return encodeURIComponent(text('an id, a key or a time', part));
}

function positive(name: string, value: number): number {
  if (!(value > 0)) throw new TypeError(`${name} must be positive`);
  return Math.min(value, LONGEST_TIMEOUT_MS);
}

function nodeUrl(given: string): string {
  const url = new URL(given);
  if (!/^https?:$/.test(url.protocol) || url.search || url.hash || url.username || url.password) {
    throw new TypeError('a URL is like https://host:7400, with no user, query or fragment');
  }
  return url.origin + url.pathname.replace(/\/+$/, '');
}
