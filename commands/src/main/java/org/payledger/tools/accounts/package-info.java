/** The commands that create accounts, singly or from a CSV file. */
package org.payledger.tools.accounts;
