/**
 * The HTTP client with which the tools put load on a cluster. A {@link org.payledger.tools.load.LoadClient} belongs to
 * one event loop and calls back on it, so a tool that keeps its state on that loop needs no locks.
 */
@NullMarked
package org.payledger.tools.load;

import org.jspecify.annotations.NullMarked;
