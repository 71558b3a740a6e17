/**
 * How ledger time follows the clocks. A <b>clock jump</b> is time that the leader's stopwatch did not see pass, and
 * must neither expire a hold nor forget a key.
 */
package org.payledger.ledger.shard.time;
