package org.payledger.server.host;

/** Whoever waits for the answer to a frame. Exactly one method is called, on any thread, and it must not block. */
public interface Caller {
    /** Why a frame has no reply. */
    enum Refusal {
        /** This node does not lead the shard, or stopped leading it. The frame may be applied all the same. */
        NOT_LEADER,
        /** Too much is waiting. The frame was dropped. */
        OVERLOADED
    }

    void reply(byte[] frame);

    void refuse(Refusal why);
}
