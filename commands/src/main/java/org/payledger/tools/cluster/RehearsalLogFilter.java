package org.payledger.tools.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;

/** Keeps what a {@link Rehearsal}'s nodes say out of the real node's log. {@code logback-node.xml} installs it. */
public final class RehearsalLogFilter extends TurboFilter {
    private static final ThreadLocal<Boolean> MUTED = new InheritableThreadLocal<>();

    /** Mutes the calling thread, and all that descend from it. */
    static void mute() {
        MUTED.set(true);
    }

    @Override
    public FilterReply decide(@Nullable Marker marker, Logger logger, Level level, @Nullable String format,
            Object @Nullable [] parameters, @Nullable Throwable failure) {
        return MUTED.get() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
    }
}
