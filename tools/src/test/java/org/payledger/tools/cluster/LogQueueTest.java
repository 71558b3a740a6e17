package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node's own configuration of its log, with a reader that takes nothing until it is told to. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogQueueTest {
    private final CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    private final CompletableFuture<Boolean> reading = new CompletableFuture<>();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] bytes, int from, int length) {
            stalled.complete(true);
            reading.join();
            super.write(bytes, from, length);
        }
    };
    private final LoggerContext context = new LoggerContext();
    private final Logger log = context.getLogger("org.payledger.test");
    private final LogQueue queue;

    LogQueueTest() throws JoranException {
        context.setMDCAdapter(new LogbackMDCAdapter());
        var configurator = new JoranConfigurator();
        configurator.setContext(context);
        configurator.doConfigure(LogQueue.class.getResource("/logback-node.xml"));
        queue = (LogQueue) context.getLogger(Logger.ROOT_LOGGER_NAME).getAppender("queue");
        ((OutputStreamAppender<?>) queue.getAppender("json")).setOutputStream(output);
    }

    @AfterEach
    void end() {
        reading.complete(true);
        context.stop();
    }

    @Test
    void linesThatNobodyReadsAreDroppedWithoutWaitingAndThenCounted() throws InterruptedException {
        log.info("first");
        stalled.join();
        for (int i = 0; i < LogQueue.LINES + 99; i++)
            log.info("more");
        reading.complete(true);
        while (queue.getNumberOfElementsInQueue() > 0)
            Thread.sleep(100);
        log.info("last");
        while (!output.toString(UTF_8).contains("last"))
            Thread.sleep(100);
        List<String> lines = output.toString(UTF_8).lines().toList();
        assertThat(lines).hasSize(LogQueue.LINES + 2);
        assertThat(lines.get(LogQueue.LINES - 1)).contains("more");
        assertThat(lines.get(LogQueue.LINES)).contains("Dropped 100 lines");
    }

    @Test
    void stoppingDoesNotWaitForAReaderThatHasStalled() {
        log.info("first");
        stalled.join();
        context.stop();
        assertThat(queue.isStarted()).isFalse();
    }
}
