/**
 * What each kind of operation does, and the two steps that make a keyed request happen once: reserve, then execute.
 */
package org.payledger.ledger.shard.operations;
