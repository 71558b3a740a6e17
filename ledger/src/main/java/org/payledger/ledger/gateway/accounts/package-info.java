/**
 * Creates and reads accounts, and fetches the <b>evidence</b> that a shard lacks for a command: openings and spending
 * rights.
 *
 * <p>An <b>invitation</b> fetches the opening of a payee's sub-account before it is missed. A <b>sweep</b> visits the
 * shards once for all the waiting reads of <b>wide</b> accounts. What a gateway remembers for either is only a hint.
 */
package org.payledger.ledger.gateway.accounts;
