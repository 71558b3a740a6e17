/**
 * The Java client. Start at {@link org.payledger.client.LedgerClient}.
 *
 * <p>A request is a {@code Call}, which owns its deadline and decides what each reply means. Writes wait in the
 * {@code Batcher} for a free connection; reads go straight to the {@code Transport}, which picks a node and makes one
 * attempt. All public types are safe to share between threads.
 */
package org.payledger.client;
