export interface Problem {
  /** The HTTP status, or 0 if there was no answer from the ledger. */
  status: number;
  /** A stable name, such as `insufficient_funds`. */
  code: string;
  detail: string;
}

export type Outcome<T> =
  /** Durable, and applied exactly once. `replayed` may come from the client's own retry. */
  | { kind: 'applied'; value: T; replayed: boolean }
  /** Recorded under the key, which has moved nothing and never will. */
  | { kind: 'refused'; problem: Problem }
  /** The key may have paid, or may yet pay. Send the same request with the same key. */
  | { kind: 'unknown'; problem: Problem };

export class LedgerError extends Error {
  override readonly name = 'LedgerError';

  /** @param retryable whether the call's outcome is still open, so that it should be sent again as it was */
  constructor(
    readonly problem: Problem,
    readonly retryable: boolean,
  ) {
    super(`${problem.code}: ${problem.detail}`);
  }
}

export function orThrow<T>(outcome: Outcome<T>): T {
  if (outcome.kind === 'applied') return outcome.value;
  throw new LedgerError(outcome.problem, outcome.kind === 'unknown');
}

/** A code that is missing here, as one of a later server may be, errs on the side of not paying twice. */
const RECORDED = new Set([
  'insufficient_funds',
  'account_not_found',
  'payment_not_found',
  'hold_not_found',
  'transaction_not_found',
  'currency_mismatch',
  'wrong_account_kind',
  'idempotency_key_expired',
  'hold_ended',
  'capture_exceeds_hold',
  'refund_exceeds_payment',
  'refund_exists',
  'too_many_refunds',
  'not_reversible',
  'already_reversed',
  'account_blocked',
  'account_exists',
  'id_lost',
]);

/** Whether a node said no, and would say it again. That alone says nothing of earlier attempts. */
export function isRejection({ status }: Problem): boolean {
  return status >= 400 && status < 500 && status !== 429;
}

/** Whether a no holds for every attempt with the key. */
export function isRecorded({ status, code }: Problem): boolean {
  return (status === 402 || status === 404 || status === 422) && RECORDED.has(code);
}

export function noAnswer(code: string, detail: string): Problem {
  return { status: 0, code, detail };
}

export type JsonObject = Record<string, unknown>;

export function isObject(value: unknown): value is JsonObject {
  return typeof value === 'object' && value !== null;
}

/** Reads the ledger's problem document. A gateway's answer says nothing of the outcome, whatever its status. */
export function readProblem(url: string, status: number, body: unknown): Problem {
  return status >= 400 && isObject(body) && typeof body.code === 'string' && typeof body.retryable === 'boolean'
    ? { status, code: body.code, detail: String(body.detail ?? '') }
    : noAnswer('unreadable_answer', `${url} answered ${status}, but not as the ledger does`);
}
