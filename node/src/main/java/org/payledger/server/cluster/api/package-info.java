/**
 * The HTTP routes by which operators and joining nodes read and change the cluster, and the status that those routes
 * report. They change the map only through its register, and nothing in the parent package uses them.
 */
package org.payledger.server.cluster.api;
