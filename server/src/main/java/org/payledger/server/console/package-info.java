/**
 * Serves the web console's files, from {@code resources/console}. They hold no data and need no key; the page asks
 * the API for everything it shows, with the key that its user gives it.
 */
package org.payledger.server.console;
