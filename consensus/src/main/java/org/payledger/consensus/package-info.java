/**
 * A replicated log that drives a state machine. This package is all that other modules need, and it names no
 * consensus library.
 *
 * <p>
 * A <em>group</em> is one replicated log, known by a number. A node holds at most one {@link Replica} of each group.
 * A <em>checkpoint</em> is a directory of immutable files that stands for a prefix of the log. A replica whose disk is
 * empty, old or damaged <em>rejoins</em>: it neither votes nor answers until the others have taken it back as a new
 * member and it has caught up.
 */
package org.payledger.consensus;
