/**
 * Messages between the nodes of one cluster. {@link org.payledger.net.Network} is all that other modules need. A
 * <em>service</em> says who handles a message, and a <em>lane</em> says how it travels. Payloads are opaque bytes, and
 * none reaches a handler before its sender has proved that it holds the cluster's secret.
 *
 * <p>
 * The {@link org.payledger.net.Mesh} and what it uses know only loops and {@link org.payledger.net.Sockets}, so they run
 * in the simulation too. The classes whose names start with Netty are the real loops and sockets.
 */
package org.payledger.net;
