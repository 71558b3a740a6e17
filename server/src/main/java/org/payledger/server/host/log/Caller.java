package org.payledger.server.host.log;

/** Whoever waits for the answer to a frame. Exactly one method is called, on any thread, and it must not block. */
public interface Caller {
    /** Why a frame has no reply. */
    enum Refusal {
        /** This node does not lead the shard, or stopped leading it. The frame may be applied all the same. */
        NOT_LEADER,
        /** The frame was dropped, because too much is waiting or it is malformed. No other replica should be tried. */
        OVERLOADED
    }

    void reply(byte[] frame);

    void refuse(Refusal why);
}
