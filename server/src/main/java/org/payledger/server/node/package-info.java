/** Puts one node together from its parts, and starts and stops them in the right order. */
package org.payledger.server.node;
