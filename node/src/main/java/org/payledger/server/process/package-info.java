/** Runs a node as a real process: gives it threads, clocks, sockets and files, and puts the API and the audit beside it. */
package org.payledger.server.process;
