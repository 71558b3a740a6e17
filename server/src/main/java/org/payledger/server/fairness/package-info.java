/**
 * How API keys share the cluster. Every stage of a write is first come, first served, so a write waits for as long as all the
 * work that has started takes. That work is therefore bounded where it starts.
 *
 * <p>Each event loop keeps a {@link org.payledger.server.fairness.Share} for each key. Each node reports its keys' {@link
 * org.payledger.server.fairness.Usage} to one {@link org.payledger.server.fairness.Tally}, which names the keys whose batches
 * must <b>give way</b>. Those follow a {@link org.payledger.server.fairness.Pace}. None of this is kept, and no answer depends on it.
 */
package org.payledger.server.fairness;
