// Each reads the body of a yes, and gives undefined for one that is not the ledger's.

import type { Account, PastAccount, Receipt } from './documents.js';
import type { JsonObject } from './outcome.js';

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
