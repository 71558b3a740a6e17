/**
 * The chores that move slots between shards: they spread slots over new shards, and bring back those that are not where
 * the map has them. The ledger's gateway carries each move out.
 */
package org.payledger.server.cluster.slots;
