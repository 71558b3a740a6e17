/**
 * Carries a gateway's frames to the leaders of shards, and finds a new leader when one fails or falls silent. In a large
 * cluster a frame goes by way of a <b>relay</b>, and the read of a widely split account goes to a <b>sweeper</b>;
 * {@link org.payledger.server.routing.Layout} picks both. Each gateway has its own port, and what is known of leaders is
 * shared by the node.
 */
package org.payledger.server.routing;
