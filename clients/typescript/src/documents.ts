// The API's documents, under its own field names. Amounts are whole minor units, and times are RFC 3339.

export type Metadata = Record<string, string>;

export interface NewAccount {
  id: string;
  kind: 'customer' | 'merchant' | 'internal';
  currency: string;
  opening_balance?: number;
  credit_limit?: number;
  /** Only for an internal account. */
  allow_negative?: boolean;
}

/** An account as of a past time. An amount always fits a `number`, but sums have no limit. */
export interface PastAccount {
  id: string;
  kind: 'customer' | 'merchant' | 'internal' | 'fees' | 'funding' | 'disputes' | 'owed' | 'processor';
  allow_negative?: boolean;
  currency: string;
  balance: bigint;
  credit_limit: number;
  sub_accounts: number;
}

export interface Account extends PastAccount {
  held: bigint;
  owed: bigint;
  /** The part of its balance that processors have yet to confirm. */
  pending: bigint;
  /** What it can spend: `balance + credit_limit - held - owed - pending`. */
  available: bigint;
  status: AccountStatus;
  /** Only if they withhold something. */
  terms?: Required<PayoutTerms>;
}

/** How much of a merchant's sales it may not spend yet. A field that a request omits is 0. */
export interface PayoutTerms {
  delay_days?: number;
  reserve_bps?: number;
  reserve_days?: number;
}

export interface Payable extends Pick<Account, 'id' | 'currency' | 'available' | 'terms'> {
  delayed: bigint;
  reserved: bigint;
  /** `available - delayed - reserved`, and at least 0. */
  payable: bigint;
}

export type AccountStatus = 'active' | 'debits_blocked';

export interface AccountUpdate extends Pick<Account, 'id' | 'kind' | 'currency' | 'status' | 'terms'> {
  reference?: string;
}

/** The caller's own words on a write. */
export interface Labelled {
  metadata?: Metadata;
  /** What it can be found by. It need not be unique. */
  reference?: string;
}

export interface Split {
  merchant: string;
  amount: number;
  fee: number;
}

/** A card payment needs no customer. One that it names only lists it. */
export type Payer = { customer: string } | { processor: string; customer?: string };

/** An answer has each only if it is true. */
export interface Flagged extends Labelled {
  /** Refunds and disputes return no fee. */
  keep_fee?: boolean;
  /** A wallet payment succeeds at once, and waits for no notification. */
  confirmed?: boolean;
}

export type Capture = Flagged & { amount: number } & ({ fee: number } | { splits: Split[] });

export type NewPayment = Flagged & Payer & { currency: string } & (Split | { amount: number; splits: Split[] });

export interface Entry {
  account: string;
  /** Negative for a debit. */
  amount: number;
}

export interface Payment extends Flagged {
  id: string;
  customer: string | null;
  /** Null if it has splits. */
  merchant: string | null;
  processor?: string;
  splits?: Split[];
  amount: number;
  fee: number;
  currency: string;
  metadata: Metadata;
  status: 'pending' | 'failed' | 'succeeded';
  created: string;
  amount_refunded: number;
  amount_disputed: number;
  charge?: string;
  processor_account?: string;
  amount_captured?: number;
  refunds: {
    id: string;
    amount: number;
    status: 'succeeded' | 'failed';
    merchant?: string;
    processor_id?: string;
    reported?: boolean;
    presumed?: boolean;
  }[];
  disputes: {
    id: string;
    amount: number;
    status: 'open' | 'lost' | 'won';
    amount_reinstated?: number;
    amount_withdrawn?: number;
  }[];
  entries: Entry[];
}

export interface NewTransfer extends Labelled {
  from: string;
  to: string;
  amount: number;
  currency: string;
  /** What `from` lacks becomes a debt. Only to a `fees:` or `processor:` account. */
  allow_owed?: boolean;
  /** Moves the lesser of `amount` and what is available. */
  up_to?: boolean;
  /** To send an `up_to` transfer again after a loss: the `amount` of its first answer. It has that or is refused. */
  exactly?: number;
}

export interface Transfer extends Omit<NewTransfer, 'allow_owed' | 'up_to' | 'exactly'> {
  id: string;
  metadata: Metadata;
  created: string;
  entries: Entry[];
}

export interface Leg extends Entry {
  currency: string;
}

export interface NewTransaction extends Labelled {
  legs: Leg[];
}

export interface NewReversal extends Labelled {
  transaction: string;
  allow_owed?: boolean;
}

export interface Transaction extends Flagged {
  id: string;
  type: string;
  time: string;
  entries: Leg[];
  /** By how much it changes each account's pending money. */
  pending?: Leg[];
  processor?: string;
  account?: { id: string; [field: string]: unknown };
  payment?: string;
  fact?: { type: string; [field: string]: unknown };
  hold?: string;
  reverses?: string;
  reversed_by?: string;
  /** The id of the API key whose attempt was executed. The answer to a write has none. */
  actor?: string;
}

export interface NewRefund extends Labelled {
  payment: string;
  amount: number;
  /** The refund's id, which is generated if absent. */
  refund?: string;
  /** Refunds this merchant's split alone. It needs `refund`. */
  merchant?: string;
  allow_owed?: boolean;
}

export interface Refund extends Labelled {
  id: string;
  payment: string;
  amount: number;
  transaction: string;
  created: string;
  merchant?: string;
}

interface Reservation extends Labelled {
  merchant: string;
  amount: number;
  currency: string;
}

/** `expires_in` is in seconds, and a week by default. */
export type NewHold = Reservation & Payer & { expires_in?: number };

export interface Hold extends Reservation {
  id: string;
  customer: string | null;
  processor?: string;
  metadata: Metadata;
  status: 'open' | 'captured' | 'voided' | 'expired';
  expires: string;
  created: string;
  payment?: string;
}

export type ProcessorNotification = ({ payment: string } | { payment_key: string }) & {
  id: string;
  type: `${'payment' | 'refund'}.${'succeeded' | 'failed'}` | `dispute.${'opened' | 'lost' | 'won'}`;
  refund?: string;
  dispute?: string;
  amount?: number;
  timestamp?: string;
  charge?: string;
  amount_captured?: number;
  amount_reinstated?: number;
};

export interface Receipt {
  status: 'applied' | 'parked';
}

export interface Page<T> {
  data: T[];
  /** Null on the last page. */
  next_cursor: string | null;
}

/** A page with no data has caught up. Its cursor gives what comes later. */
export interface FeedPage extends Page<Transaction> {
  next_cursor: string;
}

export interface StatementLine extends Pick<Transaction, 'type' | 'time' | 'payment' | 'fact' | 'reference'> {
  transaction: string;
  amount: number;
}

/** The balances are those at the ends of the whole range. */
export interface StatementPage extends Page<StatementLine> {
  opening_balance: bigint;
  closing_balance: bigint;
  /** Its debt at the end, which a node of release 0.7.0 does not give. */
  owed?: bigint;
  as_of: string;
}

/** `closing = opening + credits - debits`. */
export interface TrialBalanceRow extends Pick<PastAccount, 'kind' | 'currency'> {
  opening: bigint;
  debits: bigint;
  credits: bigint;
  closing: bigint;
  /** Only for fees: the part of `closing` that processors had yet to confirm, if that is known. */
  pending?: bigint | null;
}

export interface TrialBalance {
  data: TrialBalanceRow[];
  as_of: string;
}

export interface FirstAnswer {
  status: number;
  body: Record<string, unknown>;
}

export interface AdminLogEntry {
  time: string;
  /** What the nodes' clocks said, if ledger time had not followed them. */
  clock?: string;
  /** The id of the API key that asked for it. */
  actor?: string;
  action: string;
  subject: string;
}

/** A seal in a shard's journal. Its hash covers every record before its position. */
export interface ChainHead {
  shard: number;
  position: number;
  time: string;
  hash: string;
}
