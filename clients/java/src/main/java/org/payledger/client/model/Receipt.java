package org.payledger.client.model;

/** A notification is durable. */
public record Receipt(Status status) {
    /** A notification is parked if it names a key that has no payment yet. */
    public enum Status {
        APPLIED, PARKED
    }
}
