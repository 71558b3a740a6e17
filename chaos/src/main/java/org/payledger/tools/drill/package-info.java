/**
 * The processor drill: payments on a local cluster, a mischievous processor and a killed node. Afterwards the ledger
 * must hold exactly what the processor's own records imply, as computed by {@code processor.model}.
 */
package org.payledger.tools.drill;
