/**
 * Matches a processor's settlement report against the ledger.
 *
 * <p>The report's rows and the feed's transactions become <em>clues</em>, which are spilled to disk and then grouped by
 * payment. A payment's <em>parts</em> are its charge, its refunds and its disputes. Each part's rows must be what
 * the ledger's history of that part implies for the period, and the payment's entries must add up to all its parts. A part
 * <em>agrees</em>, <em>differs</em> or is <em>undecided</em>.
 */
package org.payledger.tools.reconcile;
