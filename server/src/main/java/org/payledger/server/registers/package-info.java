/** Changes the registers that the shards keep for the nodes' own use. */
package org.payledger.server.registers;
