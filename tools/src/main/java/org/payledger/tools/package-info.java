/**
 * The {@code payledger} command. Each subpackage is one command or a family of them, except those that they share:
 * {@code cli} (options and output), {@code csv} (files from spreadsheets) and {@code load} (a fast HTTP client).
 */
package org.payledger.tools;
