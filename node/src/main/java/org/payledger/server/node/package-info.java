/** Joins replicas, routing and the cluster map into one node, which has no thread, clock or socket of its own. */
package org.payledger.server.node;
