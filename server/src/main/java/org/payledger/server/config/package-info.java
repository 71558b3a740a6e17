/**
 * A node's directory and the settings in it. Settings that every node must agree on are in the cluster map instead.
 */
package org.payledger.server.config;
