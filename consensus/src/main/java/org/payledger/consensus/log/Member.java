package org.payledger.consensus.log;

/**
 * A voter's identity. A node that loses its log takes a new incarnation, so that the promises of the old one are not
 * counted as its own. Founding members have incarnation 0.
 */
public record Member(int node, int incarnation) {}
