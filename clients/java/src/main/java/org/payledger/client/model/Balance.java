package org.payledger.client.model;

import java.math.BigInteger;

/** One account's balance in a snapshot. */
public record Balance(String id, String currency, BigInteger balance) {}
