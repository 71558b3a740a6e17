/**
 * Carries a gateway's frames to the leaders of shards, on this node or another, and finds a new leader when one fails
 * or falls silent. Each gateway has its own {@link org.payledger.server.routing.Port}; what is known of leaders is
 * shared by the node.
 */
package org.payledger.server.routing;
