export type * from './documents.js';
export { type CallOptions, Ledger, type LedgerOptions, type ListOptions, type Period, taggedKey } from './ledger.js';
export { LedgerError, type Outcome, orThrow, type Problem } from './outcome.js';
export type { Pages } from './pages.js';
