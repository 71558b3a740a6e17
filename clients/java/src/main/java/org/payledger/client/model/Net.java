package org.payledger.client.model;

/** What a payment or transfer has moved to or from one account so far. */
public record Net(String account, long amount) {}
