/**
 * Old history in the archive. A <b>volume</b> holds one era of a shard's journal, with the rows of its transactions. It is a
 * <b>root</b> that lists <b>pieces</b>, each of which is a <b>head</b> that lists compressed <b>blocks</b>. Each of these is known by
 * its digest, from the shard's catalogue down, so a damaged or foreign object can give no wrong answer. Volumes belong to the
 * ledger and not to one cluster, and nothing deletes them. Everything here blocks.
 */
package org.payledger.server.volumes;
