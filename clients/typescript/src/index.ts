export type * from './documents.js';
export { type CallOptions, Ledger, type LedgerOptions, taggedKey } from './ledger.js';
export { LedgerError, type Outcome, orThrow, type Problem } from './outcome.js';
