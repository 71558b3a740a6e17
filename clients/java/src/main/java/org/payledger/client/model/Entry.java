package org.payledger.client.model;

/** One leg of a transaction: a credit if positive, a debit if negative. */
public record Entry(String account, long amount, String currency) {}
