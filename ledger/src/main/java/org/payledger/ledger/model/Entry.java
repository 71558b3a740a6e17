package org.payledger.ledger.model;

/**
 * A leg as the journal holds it. An entry of zero is kept in its transaction but is on no statement.
 * It is in its account's history only if it is a payment's merchant's or customer's, who must be able to list that payment.
 *
 * @param back how many positions earlier this account's previous entry on this shard is, or 0 if there is none.
 *        It is also 0 in the first answer to a payment, which the gateway builds from the operation
 */
public record Entry(String account, String currency, long amount, long back) {}
