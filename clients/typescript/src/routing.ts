// Where a call goes first in the ledger, as one number: a slot, or after the slots a shard. A wrong one costs a hop.

import { createHash } from 'node:crypto';
import { isObject } from './outcome.js';

export const SLOTS = 16_384;
export const ANYWHERE = -1;

export interface SlotRange {
  from: number;
  to: number;
  shard: number;
}

export function accountTarget(id: string): number {
  let hash = 0;
  for (let i = id.startsWith('owed:') ? 'owed:'.length : 0; i < id.length; i++)
    hash = (Math.imul(hash, 31) + id.charCodeAt(i)) | 0;
  let mixed = BigInt.asUintN(64, BigInt(hash));
  mixed = BigInt.asUintN(64, (mixed ^ (mixed >> 32n)) * 0x9e3779b97f4a7c15n);
  mixed = BigInt.asUintN(64, (mixed ^ (mixed >> 29n)) * 0xbf58476d1ce4e5b9n);
  return Number((mixed ^ (mixed >> 32n)) % BigInt(SLOTS));
}

export function keyTarget(key: string): number {
  const tagEnd = key.startsWith('{') ? key.indexOf('}') : -1;
  if (tagEnd > 1) return accountTarget(key.slice(1, tagEnd));
  return createHash('sha256').update(key).digest().readUInt16BE(14) % SLOTS;
}

/** The shard that made a payment, a transfer, a transaction or a hold. */
export function idTarget(id: string): number {
  const digits = /^[^_]*_([0-9a-f]{4})/i.exec(id)?.[1];
  return digits === undefined ? ANYWHERE : SLOTS + Number.parseInt(digits, 16);
}

export function covers(ranges: SlotRange[], target: number): boolean {
  return ranges.some(({ from, to, shard }) => (from <= target && target < to) || target === SLOTS + shard);
}

/** The slots that a node leads, by its answer to `GET /v1/routes`. */
export function readRoutes(body: unknown): SlotRange[] | undefined {
  return isObject(body) && Array.isArray(body.slots) ? body.slots.filter((range) => Boolean(range)) : undefined;
}
