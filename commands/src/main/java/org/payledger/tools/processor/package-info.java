/**
 * A simulated card processor. It takes charges, records an <em>event</em> for each fact of their fate, and pushes the
 * events to the ledger as badly as it is told to; each way of doing so badly is a kind of <em>mischief</em>.
 *
 * <p>One event loop owns all scheduling and sending. Events live in a temporary file, which any thread may read.
 */
package org.payledger.tools.processor;
