/**
 * The Raft protocol for one replica, with no thread, clock or I/O of its own. Messages and time go into
 * {@link org.payledger.consensus.core.Raft}, and the work that is due comes out as a
 * {@link org.payledger.consensus.core.Ready}. One thread owns it.
 *
 * <p>
 * It departs from Raft in one way: a disk may forget. A replica is <em>sure</em> only while it knows that it has kept
 * every promise, and {@link org.payledger.consensus.core.Quorum} says whose answers count. A voter that stays
 * silent changes its {@link org.payledger.consensus.core.Standing}, so that the others outlast a reboot. The invariants are:
 * <ul>
 * <li><em>Single leader</em>: a term has at most one leader, who is elected at most once.
 * <li><em>Log matching</em>: logs that share a position share every entry up to it.
 * <li><em>Leader completeness</em>: a leader holds every entry that was committed in an earlier term.
 * <li><em>Commit stability</em>: a replica never discards an entry that it knows to be committed.
 * </ul>
 */
package org.payledger.consensus.core;
