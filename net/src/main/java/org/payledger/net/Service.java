package org.payledger.net;

/** Who handles a request. The wire carries the ordinal, so new services go at the end. */
public enum Service {
    /** The consensus protocol. */
    RAFT,
    /** Evidence for a replica that is coming back. */
    RECOVERY,
    /** Frames for a shard's leader. */
    SHARD,
    /** Clocks, the cluster map and the state of nodes. */
    CLUSTER,
    /** Comparing replicas, and verifying the ledger. */
    AUDIT,
    /** Reads of widely split accounts. */
    SWEEP,
    /** The network's own questions about calls that may have been lost. */
    INQUIRY,
    /** The network's own word that a node has fallen silent. */
    SUSPICION,
    /** What replicas have made of their log, when they differ. */
    DIGESTS,
    /** What a copy asks of the other shards before its quorum is forced. */
    FORCE_REQUESTS,
    /** How far a shard's log has been archived, and who is to upload a checkpoint. */
    ARCHIVE,
    /** Has a replica read a volume back, before its history leaves the nodes. */
    VOLUMES,
    /** Which archive a node sees, and log that a leader must ship but has not got. */
    SHIPPING,
    /** What each API key has lately written, and whose batches give way. */
    KEY_USAGE
}
