package org.payledger.tools.importer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.server.api.Bodies;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Problem;
import org.payledger.server.objects.Location;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Output;
import org.payledger.tools.importer.WorkDirectory.Answer;
import org.payledger.tools.importer.WorkDirectory.Request;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code payledger import}. */
@Command(name = "import", description = "Build a new cluster's ledger from the history of an old one. Begin with `init --import`.")
public final class MoveInCommand {
    private static final String DIR = "The cluster that `init --import` wrote. Default: .payledger";
    private static final String DEFAULT_DIR = ".payledger";
    private static final String WORK = "The import's own directory, with room for the whole ledger.";

    private record Created(String id, String name, String role, String secret) {}

    @Spec
    private CommandSpec spec;

    @Command(description = "Create an API key that works from the cut-over, and print its secret, which cannot be shown again.")
    void key(@Parameters(paramLabel = "NAME", description = "Who or what will hold it.") String name,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "As for `keys create`.") String role,
            @Option(names = "--scope", paramLabel = "SCOPE", split = ",", description = "As for `keys create`.") @Nullable List<String> scopes,
            @Option(names = "--dir", paramLabel = "D", defaultValue = DEFAULT_DIR, description = DIR) Path dir,
            @Mixin Output output) throws IOException, InterruptedException {
        String secret = Secrets.newApiKey();
        try (NewCluster cluster = NewCluster.open(dir)) {
            ApiKey key = Bodies.apiKey(name, role, Objects.requireNonNullElse(scopes, List.of()), secret,
                    NewCluster.nowMicros());
            cluster.add(key);
            output.fields(new Created(key.id(), name, role, secret));
        } catch (Problem e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), ExitCode.USAGE);
        }
    }

    @Command(description = "Apply the export's files as they appear, until the import finishes. Run it again to resume.")
    void run(@Option(names = "--dir", paramLabel = "D", defaultValue = DEFAULT_DIR, description = DIR) Path dir,
            @Option(names = "--from", required = true, paramLabel = "LOCATION", description = "Where 1.jsonl, 2.jsonl and so on appear: a directory, or s3://bucket/prefix.") Location from,
            @Option(names = "--work", required = true, paramLabel = "W", description = WORK) Path root)
            throws IOException, InterruptedException {
        var work = new WorkDirectory(root);
        try (NewCluster cluster = NewCluster.open(dir)) {
            work.requireOwn();
            try (FileChannel lock = work.tryToBuild()) {
                if (lock == null) throw new CommandFailure("another import is running in " + root);
                try (var importer = new Importer(cluster, work, begin(cluster, work, from), report())) {
                    importer.run(() -> false).ifPresent(spec.commandLine().getOut()::println);
                }
            }
        }
    }

    @Command(description = {"Check the import up to its last file, and hand it to the nodes. It waits for that file.",
            "Exits with 1 if it has refused, and with 3 if it must be run again."})
    void finish(@Option(names = "--dir", paramLabel = "D", defaultValue = DEFAULT_DIR, description = DIR) Path dir,
            @Option(names = "--work", required = true, paramLabel = "W", description = WORK) Path root,
            @Option(names = "--file", paramLabel = "N", description = "The number of the last file.") @Nullable Integer file,
            @Option(names = "--cancel", description = "Hand nothing over, and call off a `finish` that was interrupted. Exits with 1 once the old system may reopen.") boolean cancels,
            @Option(names = "--rehearse", paramLabel = "LOCATION", description = "Hand nothing over, but write a backup there, as of that file or a later one.") @Nullable Location rehearsal) {
        if (cancels ? file != null || rehearsal != null : file == null)
            throw new CommandFailure("give either --file, or --cancel alone", ExitCode.USAGE);
        if (file != null && file < 1) throw new CommandFailure("--file must be at least 1", ExitCode.USAGE);
        var request = new Request(new SecureRandom().nextLong(), Objects.requireNonNullElse(file, Request.CANCEL),
                rehearsal == null ? null : rehearsal.text());
        Answer answer;
        try (NewCluster cluster = NewCluster.open(dir)) {
            answer = ask(cluster, new WorkDirectory(root), request);
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            // Only a refusal lets the old system reopen, and an earlier request may have been carried out.
            throw new CommandFailure(CommandFailure.describe(e)
                    + (rehearsal == null
                            ? ". This is no refusal: keep the old system closed, and run `finish` again"
                            : ""),
                    CommandFailure.UNKNOWN);
        }
        if (answer.outcome() == Answer.Outcome.REFUSED) throw new CommandFailure("refused: " + answer.text());
        if (answer.outcome() == Answer.Outcome.TOO_LATE) throw new CommandFailure(answer.text(), ExitCode.USAGE);
        if (answer.outcome() == Answer.Outcome.UNKNOWN) throw new CommandFailure(answer.text(), CommandFailure.UNKNOWN);
        spec.commandLine().getOut().println(answer.text());
    }

    /** Leaves the request to the builder that is running, and takes its place whenever none is. */
    private Answer ask(NewCluster cluster, WorkDirectory work, Request request)
            throws IOException, InterruptedException {
        boolean isDecided = resumed(cluster, work).isDecided();
        try (FileChannel turn = work.tryToRequest()) {
            if (turn == null) throw new CommandFailure("another `import finish` is running in " + work.root());
            work.request(
                    !isDecided && takesBack(request, work) ? new Request(request.id(), Request.CANCEL, null) : request);
            ProgressReport report = report();
            while (!isAnswered(work, request)) {
                try (FileChannel lock = work.tryToBuild()) {
                    if (lock == null) {
                        report.waiting("Waiting for the running import, which shows its progress.");
                        Thread.sleep(Importer.POLL);
                    } else if (!isAnswered(work, request)) {
                        try (var importer = new Importer(cluster, work, resumed(cluster, work), report)) {
                            importer.run(() -> isAnswered(work, request));
                        } catch (IOException | RuntimeException e) {
                            if (!isAnswered(work, request)) throw e;
                        }
                    }
                }
            }
            return work.answerTo(request).orElseThrow();
        }
    }

    /** Whoever names an earlier file than the last request did may only mean to stop that, or may not know of the later file. */
    private static boolean takesBack(Request request, WorkDirectory work) throws IOException {
        Request latest = work.latestRequest().orElse(null);
        if (request.rehearsal() != null || latest == null) return false;
        // A cancel stands until its caller has been told that the old system may reopen.
        return latest.cancels()
                ? work.answerTo(latest).filter(answer -> answer.outcome() == Answer.Outcome.REFUSED).isEmpty()
                : latest.file() > request.file();
    }

    private static boolean isAnswered(WorkDirectory work, Request request) {
        try {
            return work.answerTo(request).isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Commit begin(NewCluster cluster, WorkDirectory work, Location from) throws IOException {
        if (from.directory() != null && !Files.isDirectory(from.directory()))
            throw new CommandFailure(from + " is not a directory");
        Commit commit;
        if (work.commit().isPresent()) {
            commit = resumed(cluster, work);
            commit = commit.with(from.text(), commit.files());
        } else {
            if (cluster.hasFinished())
                throw new CommandFailure("an import into this cluster has finished already");
            cluster.beginArchive();
            commit = new Commit(cluster.map().cluster(), new SecureRandom().nextLong(), from.text(), List.of(),
                    Tally.NONE, false, false);
        }
        work.commit(commit);
        return commit;
    }

    private static Commit resumed(NewCluster cluster, WorkDirectory work) throws IOException {
        Commit commit = work.commit()
                .orElseThrow(() -> new CommandFailure(
                        work.root() + " holds no import: begin one with `payledger import run`"));
        if (!commit.cluster().equals(cluster.map().cluster()))
            throw new CommandFailure(work.root() + " holds an import into another cluster");
        return commit;
    }

    private ProgressReport report() {
        return new ProgressReport(spec.commandLine().getErr());
    }
}
