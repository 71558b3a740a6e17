/**
 * Answers frames of queries, on the leader for its callers and on a follower to attest the leader's answers.
 */
package org.payledger.server.host.reads;
