package org.payledger.client.model;

import java.math.BigInteger;

/**
 * An account and its balance.
 *
 * @param available what it can spend: {@code balance + creditLimit - held - owed}
 * @param subAccounts the number of shards that hold its entries
 */
public record Account(String id, String kind, String currency, BigInteger balance, BigInteger available,
        BigInteger held, BigInteger owed, long creditLimit, int subAccounts) {}
