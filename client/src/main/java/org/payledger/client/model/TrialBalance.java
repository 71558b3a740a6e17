package org.payledger.client.model;

import java.math.BigInteger;

/** What the accounts of one kind and currency held at both ends of a range of time, and their gross movements within it. */
public record TrialBalance(String kind, String currency, BigInteger opening, BigInteger debits, BigInteger credits,
        BigInteger closing) {}
