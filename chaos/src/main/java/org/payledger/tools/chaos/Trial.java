package org.payledger.tools.chaos;

import static org.payledger.tools.chaos.check.Promise.RECOVERY;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;
import org.payledger.tools.chaos.Timeline.Episode;
import org.payledger.tools.chaos.check.Checker;
import org.payledger.tools.chaos.check.DateCheck;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.check.ProgressCheck;
import org.payledger.tools.chaos.fault.Fault;
import org.payledger.tools.chaos.fault.Nemesis;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.history.Window;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.EventList;
import org.payledger.tools.chaos.load.Health;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.chaos.scenario.ArchiveTrial;
import org.payledger.tools.cli.CommandFailure;

/** One run: traffic with faults, then the settling of every unknown, then the checks. */
final class Trial {
    /** How long the cluster may take to recover from a fault, and to answer everything after the last. */
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    /** What happens while the traffic runs. */
    interface Ordeal {
        void run(Trial trial, Clients clients) throws IOException, InterruptedException, TimeoutException;
    }

    private final Clients clients;
    private final Recorder recorder;
    private final Health health;
    private final PrintWriter out;
    private final Findings findings = new Findings();
    private final List<Episode> episodes = new ArrayList<>();
    private final List<Window> mustServe = new ArrayList<>();

    Trial(Clients clients, Recorder recorder, Health health, PrintWriter out) {
        this.clients = clients;
        this.recorder = recorder;
        this.health = health;
        this.out = out;
    }

    /** Returns whether every promise held. The report and the timeline go into the directory, and so does a failed history. */
    boolean run(Ordeal ordeal, int racesPerSecond, @Nullable EventList list, Duration warmUp, Path directory,
            @Nullable ArchiveTrial archive)
            throws IOException, InterruptedException {
        List<List<Transaction>> feed = List.of();
        long start = 0;
        long end = 0;
        try {
            health.await(PATIENCE);
            if (!clients.ledgerIsNew(PATIENCE))
                throw new CommandFailure("the ledger holds transactions; give a new, disposable cluster");
            say("opening accounts");
            clients.openAccounts(PATIENCE);
            start = recorder.now();
            clients.start(racesPerSecond, list);
            say("traffic is running");
            Thread.sleep(warmUp);
            endure(ordeal);
            end = recorder.now();
            say("settling unknown outcomes");
            var overtime = new Overtime(PATIENCE, this::gaveUp);
            overtime.await(clients::settle);
            overtime.await(health::await);
            say("waiting for healing");
            overtime.await(clients::awaitHealing);
            say("replaying every key and reading everything back");
            feed = clients.readBack(PATIENCE);
            say("verifying every replica");
            health.audit(findings);
            if (archive != null) {
                say("restoring from the archive");
                archive.run(health, feed, findings);
            }
        } catch (TimeoutException e) {
            gaveUp(e);
        }
        clients.close();
        var history = new History(recorder.exchanges(), recorder.listings(), feed);
        say("checking " + history.exchanges().size() + " requests and " + feed.stream().mapToInt(List::size).sum()
                + " transactions");
        Checker.check(history, findings);
        DateCheck.run(feed, Instant.now(), findings);
        mustServe.forEach(window -> ProgressCheck.run(history.exchanges(), window, findings));
        return report(history,
                new Timeline(history.exchanges(), new Window(start, end == 0 ? recorder.now() : end), episodes),
                directory);
    }

    /** A cluster that does not recover ends the faults, but what it did is still checked. */
    private void endure(Ordeal ordeal) throws IOException, InterruptedException {
        try {
            ordeal.run(this, clients);
        } catch (TimeoutException e) {
            gaveUp(e);
        }
    }

    private void gaveUp(TimeoutException e) {
        findings.fail(RECOVERY,
                "gave up waiting: " + e.getMessage() + "; the last unknown was " + clients.lastUnknown());
    }

    /** Inflicts the faults in random order, each once before any twice, until the time is up and each has had its turn. */
    void inflict(Nemesis nemesis, List<Fault> faults, Duration duration)
            throws IOException, InterruptedException, TimeoutException {
        long deadline = recorder.now() + duration.toNanos();
        List<Fault> round = new ArrayList<>(faults);
        for (int turn = 0; turn < round.size() || recorder.now() < deadline; turn++) {
            if (turn % round.size() == 0) Collections.shuffle(round, nemesis.random());
            Fault fault = round.get(turn % round.size());
            long start = recorder.now();
            say(fault.toString());
            Nemesis.Done done = nemesis.inflict(fault);
            var window = new Window(start, recorder.now());
            if (fault.mustNotStarvePayments()) mustServe.add(window);
            String name = fault + (done.victim() < 0 ? "" : " " + done.victim())
                    + (done.detail().isEmpty() ? "" : ": " + done.detail());
            try {
                Thread.sleep(500);
                List<Integer> stopped = nemesis.reviveStopped();
                findings.expect(RECOVERY, stopped.isEmpty(), () -> "nodes " + stopped + " exited during " + name);
                // Another fault on top could take a second replica's data, which no promise covers.
                health.awaitService(PATIENCE);
            } finally {
                episodes.add(new Episode(name, done.victim(), window, recorder.now()));
            }
            Thread.sleep(fault == Fault.RETRY_STORM ? 30_000 : nemesis.random().nextInt(1500));
        }
    }

    private boolean report(History history, Timeline timeline, Path directory) throws IOException {
        boolean passed = findings.broken().isEmpty();
        String report = timeline.table() + "\n" + findings
                + (passed ? "Every promise held." : "FAILED: " + findings.broken()) + "\n";
        Disk.writeText(directory.resolve("report.txt"), report);
        Disk.writeText(directory.resolve("timeline.svg"), timeline.svg());
        if (!passed) history.save(directory);
        out.printf("%n%sSee %s%n", report, directory);
        return passed;
    }

    private void say(String what) {
        out.printf("%7.1f s  %s%n", recorder.now() / 1e9, what);
    }
}
