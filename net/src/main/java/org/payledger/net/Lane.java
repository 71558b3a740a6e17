package org.payledger.net;

/** How a call travels. */
public enum Lane {
    /** Straight to the node, in the packets that carry everything else for it. */
    CONTROL,
    /** Straight to the node, on a connection of its own, so that it delays nothing else. Any large call goes this way. */
    BULK,
    /**
     * Through the {@link Grid}, for calls that every node makes to every other. One that a node on the way may have lost
     * is sent again, so it may arrive twice.
     */
    ROUTED
}
