/**
 * The clients of a fault test. A {@code Caller} and the traffic that drives it belong to one event loop; the paged
 * readers run on threads of their own.
 */
package org.payledger.tools.chaos.load;
