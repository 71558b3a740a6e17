/**
 * {@code payledger backup} and {@code payledger restore}. A <b>vault</b> is a directory of backups, which share their
 * files. A <b>backup</b> is a list of those files: a {@linkplain org.payledger.server.backup cut} of every shard at one
 * time.
 */
package org.payledger.tools.backup;
