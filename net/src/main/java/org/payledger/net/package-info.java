/**
 * Requests and replies between the nodes of one cluster. {@link org.payledger.net.Network} is all that other modules
 * need. A <em>service</em> says who handles a request; a <em>lane</em> says which connection carries it. Payloads are
 * opaque bytes, and none reaches a handler before its sender has proved that it holds the cluster's secret.
 */
package org.payledger.net;
