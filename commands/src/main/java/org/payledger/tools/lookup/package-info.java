/** The commands that read the ledger, and how each kind of thing in it is shown. */
package org.payledger.tools.lookup;
