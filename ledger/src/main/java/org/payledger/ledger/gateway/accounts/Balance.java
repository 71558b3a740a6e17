package org.payledger.ledger.gateway.accounts;

import java.math.BigInteger;

public record Balance(String id, String currency, BigInteger balance) {}
