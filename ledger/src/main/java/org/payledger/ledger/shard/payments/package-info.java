/**
 * A payment's life after it is made. A <b>notice</b> brings <b>facts</b>, and the money posted is a function of the
 * set of facts, whatever their order. A notice that comes before its payment is <b>parked</b> under the key.
 */
package org.payledger.ledger.shard.payments;
