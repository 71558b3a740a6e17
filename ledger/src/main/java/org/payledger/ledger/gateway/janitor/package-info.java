/**
 * The background work that each shard's leader does through its node's gateway.
 */
package org.payledger.ledger.gateway.janitor;
