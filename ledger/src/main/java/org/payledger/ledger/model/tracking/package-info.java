/**
 * What has happened to a transaction since it was posted, such as a payment's refunds and disputes, as immutable values.
 * Nothing in the parent package uses them.
 */
package org.payledger.ledger.model.tracking;
