package org.payledger.client.model;

/** The status that an account was given. */
public record AccountUpdate(String id, String kind, String currency, Account.Status status) {}
