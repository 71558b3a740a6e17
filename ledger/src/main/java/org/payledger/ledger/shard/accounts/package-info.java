/**
 * Balances, holds and the one path by which entries are written, {@link Postings}.
 *
 * <p>An account's definition lives on its <b>home</b> shard, and its entries in <b>sub-accounts</b> (parts), one on
 * each shard that posts to it. A debit spends its part's <b>rights</b>, which are never negative unless the account is
 * unlimited.
 */
package org.payledger.ledger.shard.accounts;
