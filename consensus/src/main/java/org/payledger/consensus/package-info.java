/**
 * A replicated log that drives a state machine. This package is all that other modules need.
 *
 * <p>
 * A <em>group</em> is one replicated log, known by a number. A node holds at most one {@link Replica} of each group,
 * which runs on the loop of that number. A <em>checkpoint</em> is a directory of immutable files that stands for a prefix
 * of the log. A replica whose disk may have forgotten something is <em>unsure</em>: it counts for no majority until it
 * has caught up.
 */
package org.payledger.consensus;
