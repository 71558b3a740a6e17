/**
 * The ledger's vocabulary, as immutable values.
 *
 * <p>An <b>operation</b> is what a keyed request asks for. A <b>transaction</b> is one journal record: a <b>cause</b> and
 * <b>entries</b> that sum to zero in each currency. A <b>fact</b> is something the processor says about a payment. An
 * <b>case</b> is what the API calls an exception. Amounts are minor units, and credits are positive. Times are
 * microseconds since 1970 on the ledger's hybrid logical clock.
 */
package org.payledger.ledger.model;
