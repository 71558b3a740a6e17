/**
 * Which nodes there are and what each should hold. The {@link org.payledger.server.cluster.ClusterMap} lives in a
 * register on shard 0 and spreads by gossip; payments use each node's copy, and never wait for the register.
 *
 * <p>
 * A <em>cell</em> is a small fixed set of nodes, from different zones, and each shard lives within one cell. A shard's
 * <em>goal</em> is where it should be, and its leader moves it there one member at a time. A node's
 * <em>neighbours</em> are the nodes that it shares a shard with.
 */
package org.payledger.server.cluster;
