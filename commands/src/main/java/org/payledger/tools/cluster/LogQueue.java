package org.payledger.tools.cluster;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import org.slf4j.LoggerFactory;

/**
 * Hands a node's log to a thread of its own, so that no loop waits for whatever reads it. Lines that find the queue full
 * are dropped, and the next that fits is preceded by their count. {@code logback-node.xml} installs it.
 */
public final class LogQueue extends AsyncAppender {
    static final int LINES = 4096;
    private static final int FLUSH_MILLIS = 2000;

    private long dropped;

    public LogQueue() {
        setQueueSize(LINES);
        setDiscardingThreshold(0);
        setNeverBlock(true);
        setMaxFlushTime(FLUSH_MILLIS);
    }

    /** Gives the lines that wait two seconds to be written. Later ones are dropped. */
    static void flush() {
        ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    }

    @Override
    protected synchronized void append(ILoggingEvent line) {
        if (getRemainingCapacity() < 2) {
            dropped++;
            return;
        }
        if (dropped > 0) {
            super.append(new LoggingEvent(LogQueue.class.getName(),
                    ((LoggerContext) getContext()).getLogger(LogQueue.class), Level.WARN,
                    "Dropped " + dropped + " lines, since nothing was reading this log", null, null));
            dropped = 0;
        }
        super.append(line);
    }
}
