/**
 * Runs a cluster's production code on one thread, with simulated time. A {@link org.payledger.simulator.Simulation} has
 * machines, each with a clock, a disk and at most one process, and a network between them. One seeded generator makes
 * every choice, so a seed replays exactly. Only tests use this module.
 */
package org.payledger.simulator;
