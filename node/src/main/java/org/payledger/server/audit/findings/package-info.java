/**
 * What the audit has found, and how that is collected, saved, logged and reported. A <b>finding</b> is something that can
 * never be true of a correct ledger. This package uses none of the checks.
 */
package org.payledger.server.audit.findings;
