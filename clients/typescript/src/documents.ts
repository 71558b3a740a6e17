// The API's documents, under its own field names. Amounts are whole minor units, and times are RFC 3339.

export type Metadata = Record<string, string>;

export interface NewAccount {
  id: string;
  kind: 'customer' | 'merchant';
  currency: string;
  opening_balance?: number;
  credit_limit?: number;
}

/** An account as of a past time. An amount always fits a `number`, but sums have no limit. */
export interface PastAccount {
  id: string;
  kind: 'customer' | 'merchant' | 'fees' | 'funding' | 'disputes' | 'owed';
  currency: string;
  balance: bigint;
  credit_limit: number;
  sub_accounts: number;
}

export interface Account extends PastAccount {
  held: bigint;
  owed: bigint;
  /** What it can spend: `balance + credit_limit - held - owed`. */
  available: bigint;
}

export interface Capture {
  amount: number;
  fee: number;
  metadata?: Metadata;
}

export interface NewPayment extends Capture {
  customer: string;
  merchant: string;
  currency: string;
}

export interface Entry {
  account: string;
  /** Negative for a debit. */
  amount: number;
}

export interface Payment extends Required<NewPayment> {
  id: string;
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
    processor_id?: string;
    reported?: boolean;
    presumed?: boolean;
  }[];
  disputes: { id: string; amount: number; status: 'open' | 'lost' | 'won'; amount_reinstated?: number }[];
  entries: Entry[];
}

export interface NewTransfer {
  from: string;
  to: string;
  amount: number;
  currency: string;
  metadata?: Metadata;
}

export interface Transfer extends Required<NewTransfer> {
  id: string;
  created: string;
  entries: Entry[];
}

export interface Leg extends Entry {
  currency: string;
}

export interface NewTransaction {
  legs: Leg[];
  metadata?: Metadata;
}

export interface NewReversal {
  transaction: string;
  metadata?: Metadata;
}

export interface Transaction {
  id: string;
  type: string;
  time: string;
  entries: Leg[];
  metadata?: Metadata;
  payment?: string;
  fact?: { type: string; [field: string]: unknown };
  hold?: string;
  reverses?: string;
}

export interface NewRefund {
  payment: string;
  amount: number;
  /** The refund's id, which is generated if absent. */
  refund?: string;
  metadata?: Metadata;
}

export interface Refund {
  id: string;
  payment: string;
  amount: number;
  transaction: string;
  created: string;
  metadata?: Metadata;
}

export interface NewHold {
  customer: string;
  merchant: string;
  amount: number;
  currency: string;
  /** In seconds. The default is a week. */
  expires_in?: number;
  metadata?: Metadata;
}

export interface Hold extends Required<Omit<NewHold, 'expires_in'>> {
  id: string;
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
};

export interface Receipt {
  status: 'applied' | 'parked';
}
