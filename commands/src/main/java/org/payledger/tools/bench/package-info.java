/**
 * {@code payledger bench}: open-loop load over HTTP, with every answer checked.
 *
 * <p>A run opens a <em>population</em> of its own accounts, offers one or more <em>steps</em> of load, and then checks
 * the final balances. Each event loop has one {@code Driver} (when requests are due), one {@code Traffic} (what they
 * are, and what their answers must be) and one {@code Sender} (singly, in batches or through the Java client). A loop owns a slice of the
 * customers; only the {@code Books} and the {@code Mismatches} are shared between loops.
 */
@NullMarked
package org.payledger.tools.bench;

import org.jspecify.annotations.NullMarked;
