package org.payledger.ledger.gateway.accounts;

import java.math.BigInteger;

/** One shard's part of an account. */
public record SubAccount(int shard, BigInteger balance, BigInteger rights) {}
