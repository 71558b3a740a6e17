/**
 * Drives every step that crosses shards, on the node that took the request. A gateway keeps nothing that matters: if it
 * dies between any two steps, a retry through any other finishes the work. One thread owns a {@link Gateway}, and its
 * futures complete on that thread.
 *
 * <p>An <b>invitation</b> fetches the opening of a payee's part before it is missed. A <b>sweep</b> visits the shards once
 * for all the waiting reads of <b>wide</b> accounts. What a gateway remembers for either is only a hint.
 */
package org.payledger.ledger.gateway;
