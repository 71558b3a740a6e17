/** A cluster of real processes on loopback, and the ways in which a test hurts it. */
package org.payledger.tools.chaos.fault;
