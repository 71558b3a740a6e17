/**
 * Applies the events that a processor never pushed, by reading its event list.
 *
 * <p>Every second of the list is read several times. The <em>quick pass</em> follows closely and asks only for undelivered
 * events. The <em>thorough pass</em> follows minutes later and asks for all, so it also finds those that became visible
 * late or were wrongly marked as delivered. The <em>sweeps</em> ask for the undelivered ones again at growing ages,
 * in case the list was far behind. A pass's <em>position</em> is a replicated register, which advances only
 * once everything before it is durable in the ledger. Facts are idempotent, so reading twice, or on two nodes, is
 * harmless. Each pass has a virtual thread, and works only while its node leads the first shard.
 */
package org.payledger.server.healing;
