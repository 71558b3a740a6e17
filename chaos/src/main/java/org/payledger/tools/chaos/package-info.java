/**
 * {@code payledger chaos}: hurts a cluster under load, records what every client sent and got, and checks that history
 * against the ledger's promises.
 */
package org.payledger.tools.chaos;
