package org.payledger.tools.simulation;

/** One node's replica of one shard. */
record Holder(int node, int shard) {}
