/**
 * {@code payledger import}: builds a new ledger offline from an old one's history, and hands it to nodes that have never served.
 *
 * <p>The old system writes an {@link org.payledger.tools.importer.Export} of numbered files. Their lines are <b>records</b>, each of which
 * becomes the shards' ordinary commands at its own time, and <b>checks</b>. The {@link org.payledger.tools.importer.Importer} applies a
 * file a batch at a time, and then commits it. Each batch passes through a few steps, in which every shard works on a thread of its own.
 *
 * <ul>
 * <li>One file, which names a checkpoint of every store, commits a file of the export. Nothing else survives a crash or a bad line.
 * <li>What is built depends only on the files' bytes, and never on timing, threads or restarts.
 * <li>Old debits are not checked for funds. No sub-account is overdrawn in the state that the nodes get.
 * <li>The import decides to finish only once every node has its final states. Any failure before that is a refusal.
 * <li>Once it has decided, it takes no other file and refuses no more.
 * </ul>
 */
package org.payledger.tools.importer;
