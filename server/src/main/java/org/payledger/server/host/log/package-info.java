/**
 * How frames become log entries, and the ledger and store that those are applied to. A <b>batch</b> is the frames of
 * one entry.
 */
package org.payledger.server.host.log;
