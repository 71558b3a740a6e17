package org.payledger.ledger.gateway;

import java.math.BigInteger;

public record Balance(String id, String currency, BigInteger balance) {}
