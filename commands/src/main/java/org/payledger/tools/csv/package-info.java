/** Reads CSV files as spreadsheets and people save them, and writes text that a spreadsheet leaves as text. */
package org.payledger.tools.csv;
