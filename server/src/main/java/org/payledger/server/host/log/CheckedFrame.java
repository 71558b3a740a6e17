package org.payledger.server.host.log;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.flat.FrameCheck;
import org.payledger.ledger.shard.ComparedQueries;

/**
 * A frame, with what any thread can tell of it without the shard.
 *
 * @param neededVersion the cluster version that its commands need
 * @param compared those of its queries that a follower must confirm, if it has any
 * @param fault why it is malformed, if it is
 */
public record CheckedFrame(Frame frame, int neededVersion, @Nullable ComparedQueries compared,
        @Nullable RuntimeException fault) {
    public static CheckedFrame ofCommands(Frame frame) {
        try {
            return new CheckedFrame(frame, FrameCheck.commands(frame.calls()), null, null);
        } catch (RuntimeException e) {
            return new CheckedFrame(frame, 0, null, e);
        }
    }

    public static CheckedFrame ofQueries(Frame frame) {
        try {
            return new CheckedFrame(frame, 0, ComparedQueries.in(frame.calls()), null);
        } catch (RuntimeException e) {
            return new CheckedFrame(frame, 0, null, e);
        }
    }
}
