/**
 * Carries a gateway's frames to the leaders of shards, and finds a new leader when one fails or falls silent. Frames
 * travel through the network's {@link org.payledger.net.Grid}. The read of a widely split account goes to the
 * node whose turn it is to sweep, which {@link org.payledger.server.routing.Layout} names. Each loop has its own port, and what is known
 * of leaders is shared by the node.
 */
package org.payledger.server.routing;
