package org.payledger.client.model;

/** The end at which a statement or a list of payments starts. */
public enum ListOrder {
    OLDEST_FIRST, NEWEST_FIRST
}
