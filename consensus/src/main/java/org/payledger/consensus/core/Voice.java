package org.payledger.consensus.core;

/**
 * Marks a replica's answers.
 *
 * @param nonce is drawn whenever the replica may have forgotten something. Under one nonce, trust only rises
 */
public record Voice(Trust trust, long nonce) {}
