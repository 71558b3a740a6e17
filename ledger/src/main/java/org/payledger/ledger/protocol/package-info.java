/**
 * The messages between gateways and shards. Any of them may be lost, repeated or delivered late.
 *
 * <p>An account's definition lives on its <b>home</b> shard. Its entries live in <b>parts</b> (sub-accounts), one on
 * each shard that posts to it; the home has a <b>link</b> to each other part, and together they are its <b>span</b>.
 * A debit spends a part's local <b>rights</b>, which move only between a part and its home, as two cumulative
 * <b>counters</b>. When a shard cannot finish a command alone, it changes nothing that matters and says what it lacks;
 * the gateway fetches that and sends the command again with <b>aids</b>.
 */
package org.payledger.ledger.protocol;
