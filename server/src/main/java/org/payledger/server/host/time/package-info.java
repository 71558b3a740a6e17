/**
 * A replica's copy of its shard's stopwatch, and how replicas tell each other the time that they have seen pass.
 */
package org.payledger.server.host.time;
