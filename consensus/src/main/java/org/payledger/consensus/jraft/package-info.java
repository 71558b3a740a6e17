/**
 * The engine on SOFAJRaft, and the only package that names it. The library supplies elections, replication and changes
 * of members. Its transport, log, vote file, snapshot store and timers are replaced, because each of the stock ones can
 * lose data or time.
 */
package org.payledger.consensus.jraft;
