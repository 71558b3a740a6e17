/**
 * Drives every step that crosses shards, on the node that took the request. A gateway keeps nothing that matters: if it
 * dies between any two steps, a retry through any other finishes the work. One thread owns a {@link Gateway}, and its
 * futures complete on that thread.
 *
 * <p>Each package uses only those before it: calls, accounts, notices, orders, history, moves, this one, recovery, janitor.
 */
package org.payledger.ledger.gateway;
