package org.payledger.client.model;

import java.math.BigInteger;

/** The part of an account that one shard holds, and how much that shard may debit without asking another. */
public record SubAccount(int shard, BigInteger balance, BigInteger rights) {}
