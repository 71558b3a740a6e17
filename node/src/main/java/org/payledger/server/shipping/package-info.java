/**
 * A node's part in keeping the {@linkplain org.payledger.server.archive archive}. Each shard's leader ships its applied log, and has
 * one replica, the <b>archivist</b>, upload checkpoints and prune. It all belongs to the cluster's loop, and only workers call the
 * object store. No request and no log entry ever waits for any of it.
 */
package org.payledger.server.shipping;
