/**
 * The Java client. Start at {@link org.payledger.client.LedgerClient}.
 *
 * <p>A request is a {@code Call}, which owns its deadline and decides when to try again. A {@code Reply} says
 * whether an answer is the ledger's, and whether it is recorded under the key. Writes wait in the
 * {@code Batcher} for a free connection; reads go straight to the {@code Transport}, which picks a node and makes one
 * attempt. All public types are safe to share between threads.
 */
package org.payledger.client;
