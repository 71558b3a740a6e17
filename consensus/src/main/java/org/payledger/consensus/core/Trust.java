package org.payledger.consensus.core;

/** How far a replica's answers can be relied on, from least to most. The wire carries the ordinal. */
public enum Trust {
    /** It knows that it has forgotten something, as its disk was empty, damaged or old. */
    DAMAGED,
    /** Its disk looks sound, but may be an old copy. */
    UNSURE,
    /** It has kept every promise that could still matter. */
    SURE
}
