// Each reads the body of a yes, and gives undefined for one that is not the ledger's.

import type { Account, FirstAnswer, PastAccount, Payable, Receipt, StatementPage, TrialBalance } from './documents.js';
import { isObject, type JsonObject } from './outcome.js';

export function readId(body: JsonObject): string | undefined {
  return typeof body.id === 'string' ? body.id : undefined;
}

export function readDocument<T>(body: JsonObject): T | undefined {
  return readId(body) === undefined ? undefined : (body as T);
}

export function readReceipt({ status }: JsonObject): Receipt | undefined {
  return status === 'applied' || status === 'parked' ? { status } : undefined;
}

/** `JSON.parse` rounds above 2^53. A read has each sum as text too, and those of a new account are single amounts. */
function readSum(body: JsonObject, field: string): bigint | undefined {
  const text = body[`${field}_text`];
  if (typeof text === 'string' && /^-?\d+$/.test(text)) return BigInt(text);
  return Number.isSafeInteger(body[field]) ? BigInt(body[field] as number) : undefined;
}

export function readPastAccount(body: JsonObject): PastAccount | undefined {
  const account = readDocument<PastAccount>(body);
  const balance = readSum(body, 'balance');
  return account && balance !== undefined ? { ...account, balance } : undefined;
}

export function readAccount(body: JsonObject): Account | undefined {
  const account = readPastAccount(body);
  const [limit, held, owed] = ['credit_limit', 'held', 'owed'].map((field) => readSum(body, field));
  if (!account || limit === undefined || held === undefined || owed === undefined) return undefined;
  const pending = readSum(body, 'pending') ?? 0n;
  const available = readSum(body, 'available') ?? account.balance + limit - held - owed - pending;
  return { status: 'active', ...account, held, owed, pending, available };
}

function withSums<T>(body: unknown, ...fields: string[]): T | undefined {
  if (!isObject(body)) return undefined;
  const sums = fields.map((field) => [field, readSum(body, field)]);
  return sums.some(([, sum]) => sum === undefined) ? undefined : { ...body, ...Object.fromEntries(sums) };
}

function ifGiven(body: unknown, field: string): string[] {
  return isObject(body) && typeof body[field] === 'number' ? [field] : [];
}

export function readPayable(body: JsonObject): Payable | undefined {
  return withSums(body, 'available', 'delayed', 'reserved', 'payable');
}

export function readPage<P>(body: JsonObject): P | undefined {
  const hasCursor = body.next_cursor === null || typeof body.next_cursor === 'string';
  return Array.isArray(body.data) && hasCursor ? (body as P) : undefined;
}

export function readStatementPage(body: JsonObject): StatementPage | undefined {
  return withSums(readPage(body), 'opening_balance', 'closing_balance', ...ifGiven(body, 'owed'));
}

export function readTrialBalance(body: JsonObject): TrialBalance | undefined {
  if (!Array.isArray(body.data)) return undefined;
  const data = body.data.map((row) =>
    withSums(row, 'opening', 'debits', 'credits', 'closing', ...ifGiven(row, 'pending')),
  );
  return data.includes(undefined) ? undefined : ({ ...body, data } as TrialBalance);
}

export function readFirstAnswer({ status, body }: JsonObject): FirstAnswer | undefined {
  return typeof status === 'number' && isObject(body) ? { status, body } : undefined;
}

export function readPartitions({ partitions }: JsonObject): number | undefined {
  return typeof partitions === 'number' ? partitions : undefined;
}

export function readList<T>({ data }: JsonObject): T[] | undefined {
  return Array.isArray(data) ? data : undefined;
}
