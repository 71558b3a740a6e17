/**
 * What happens to a charge at the simulated processor, and what that implies for the books.
 *
 * <p>A {@link org.payledger.tools.processor.model.Charge}'s <em>fate</em> is its list of facts, a pure function of a
 * seed. A <em>standing</em> is where some facts leave a payment. This package is the yardstick that the ledger is
 * checked against, so it shares no code with the ledger. Everything here is immutable.
 */
package org.payledger.tools.processor.model;
