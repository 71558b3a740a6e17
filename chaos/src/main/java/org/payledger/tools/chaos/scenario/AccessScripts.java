package org.payledger.tools.chaos.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.history.Operation.CreateApiKey;
import org.payledger.tools.chaos.history.Operation.RevokeApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey.Purpose;
import org.payledger.tools.chaos.history.Views.Created;

/** An admin key is revoked while a node is away, and its holder is waiting at that node when it returns. */
record AccessScripts(Stage stage, Testbed bed) {
    private static final int AWAY = 2;
    private static final List<Integer> OTHERS = List.of(0, 1);
    private static final Duration RETURN = Duration.ofSeconds(2);

    private interface Step {
        void take() throws IOException, InterruptedException, TimeoutException;
    }

    void revokedKeys() throws IOException, InterruptedException, TimeoutException {
        revokeBetween(() -> bed.setPaused(AWAY, true), () -> bed.setPaused(AWAY, false));
        revokeBetween(() -> stage.isolate(List.of(AWAY)), stage::heal);
        revokeBetween(() -> stage.kill(List.of(AWAY)), () -> {
            stage.start(List.of(AWAY));
            stage.awaitHealth();
        });
    }

    private void revokeBetween(Step leave, Step comeBack) throws IOException, InterruptedException, TimeoutException {
        CreateApiKey create = CreateApiKey.random("admin");
        String id = stage.insist(OTHERS, create).as(Created.class).id();
        stage.insist(List.of(AWAY), new UseApiKey(create.secret(), Purpose.READ));
        leave.take();
        stage.insist(OTHERS, new RevokeApiKey(id, create.secret()));
        Thread holder = Thread.startVirtualThread(() -> keepTrying(create.secret()));
        try {
            Thread.sleep(300);
            comeBack.take();
            Thread.sleep(RETURN);
        } finally {
            holder.interrupt();
            holder.join();
        }
    }

    /** It does not wait for answers, so that requests queue at a node that is paused. */
    private void keepTrying(String secret) {
        try {
            while (true) {
                for (Purpose purpose : Purpose.values())
                    Thread.startVirtualThread(() -> stage.attempt(AWAY, new UseApiKey(secret, purpose)));
                Thread.sleep(20);
            }
        } catch (InterruptedException _) {
            // The node has been back for long enough.
        }
    }
}
