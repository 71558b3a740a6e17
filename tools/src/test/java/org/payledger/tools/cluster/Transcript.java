package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cluster.TestCluster.Run;

/**
 * The {@code console} blocks of one section of the operator's manual, which a test runs command by command. Each line that the
 * page shows under a command must be among the lines that it prints, in that order. An ellipsis stands for any text.
 */
final class Transcript {
    private static final Pattern BLOCK = Pattern.compile("```console\n(.*?)```", Pattern.DOTALL);
    private static final String PROMPT = "$ payledger ";
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Deque<List<String>> steps = new ArrayDeque<>();
    private final Map<String, String> examples;

    /** @param examples what stands for each of the page's example paths, hosts and ids. The test may add to it as it goes. */
    Transcript(String page, String heading, Map<String, String> examples) throws IOException {
        this.examples = examples;
        String section = Arrays.stream(Files.readString(Path.of("../docs/operating", page)).split("\n#+ "))
                .filter(text -> text.startsWith(heading + "\n")).findFirst().orElseThrow();
        String blocks = BLOCK.matcher(section).results().map(block -> block.group(1)).collect(Collectors.joining());
        for (String step : blocks.replace("\\\n", "").split("(?m)^(?= *\\$ )", -1)) {
            List<String> lines = tidy(step);
            if (!lines.isEmpty()) steps.add(lines);
        }
    }

    /** Runs the next commands, up to the first that begins with these words, and returns what that one printed. */
    String runThrough(String words) throws InterruptedException {
        while (true) {
            assertThat(steps).as("the commands that are left, before `%s`", words).isNotEmpty();
            List<String> step = steps.remove();
            String printed = run(step);
            if (step.getFirst().startsWith(PROMPT + words)) return printed;
        }
    }

    void runTheRest() throws InterruptedException {
        assertThat(steps).isNotEmpty();
        while (!steps.isEmpty())
            run(steps.remove());
    }

    /**
     * As an operator would, it repeats {@code status} until that shows what the page does, and {@code verify} while something
     * cannot be checked yet. Every other command runs once.
     */
    private String run(List<String> step) throws InterruptedException {
        assertThat(step.getFirst()).startsWith(PROMPT);
        String[] arguments = substitute(step.getFirst().substring(PROMPT.length())).split(" ", -1);
        List<String> shown = step.stream().skip(1).map(this::substitute).toList();
        int expectedStatus = shown.stream().anyMatch(line -> line.startsWith("Problem:")) ? 1 : 0;
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            Run run = TestCluster.command(arguments);
            String printed = run.err() + run.out();
            if (run.status() == expectedStatus && containsInOrder(tidy(printed), shown)) return printed;
            boolean repeats = arguments[0].equals("status")
                    || (arguments[0].equals("verify") && run.status() == CommandFailure.UNKNOWN);
            if (!repeats || System.nanoTime() - deadline > 0)
                throw new AssertionError("The page shows " + step + ", and the command gave " + run);
            Thread.sleep(200);
        }
    }

    /** The longest example wins, so that a host is not replaced inside its own URL. */
    private String substitute(String text) {
        String any = examples.keySet().stream().sorted(Comparator.comparingInt(String::length).reversed())
                .map(Pattern::quote).collect(Collectors.joining("|", "(?<![\\w-])(?:", ")(?![\\w-])"));
        return Pattern.compile(any).matcher(text)
                .replaceAll(example -> Matcher.quoteReplacement(examples.getOrDefault(example.group(), "")));
    }

    private static boolean containsInOrder(List<String> printed, List<String> shown) {
        int found = 0;
        for (String line : printed) {
            if (found < shown.size() && line.matches(Pattern.quote(shown.get(found)).replace("…", "\\E.*\\Q"))) found++;
        }
        return found == shown.size();
    }

    /** The widths of a table's columns depend on the addresses in it. */
    private static List<String> tidy(String text) {
        return text.lines().map(line -> line.strip().replaceAll(" +", " ")).filter(line -> !line.isEmpty()).toList();
    }
}
