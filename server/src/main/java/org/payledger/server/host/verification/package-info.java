/**
 * Has followers confirm a leader's answers before they are given, and finds the replica that made something else of
 * the log than the others.
 */
package org.payledger.server.host.verification;
