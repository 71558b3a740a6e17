/**
 * How fast the audit may run, so that it leaves the machine to payments. This package uses none of the checks.
 */
package org.payledger.server.audit.pace;
