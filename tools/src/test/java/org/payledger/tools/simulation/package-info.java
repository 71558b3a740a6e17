/**
 * Whole production nodes on simulated machines, with the fault test's callers, judged by the fault test's model. A seed
 * draws a {@link org.payledger.tools.simulation.Plan}, and a {@link org.payledger.tools.simulation.Run} plays it on one
 * thread. Only {@code NodeProcess}, {@code GatewayApi} and {@code GatewayViews} reach into a node.
 */
package org.payledger.tools.simulation;
