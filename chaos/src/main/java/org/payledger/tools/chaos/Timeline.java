package org.payledger.tools.chaos;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Window;

/** Payments over time beside the faults. A payment's wait runs from when it fell due to its first final answer. */
final class Timeline {
    /**
     * A fault, from its start until every node was healthy again.
     *
     * @param victim the node that was hurt, or -1
     */
    record Episode(String name, int victim, Window window, long healthy) {}

    private static final long BUCKET_NANOS = 250_000_000;
    private static final int LEFT = 70;
    private static final int WIDTH = 1300;
    private static final int LABELS = 130;
    private static final int PANEL = 180;
    private static final int GAP = 40;
    private static final int LATENCY_DECADES = 5;

    private final Window span;
    private final List<Episode> episodes;
    private final List<Exchange> answered = new ArrayList<>();
    private final List<Exchange> unknown = new ArrayList<>();
    private final Map<Long, List<Long>> waits = new TreeMap<>();

    Timeline(Collection<Exchange> exchanges, Window span, List<Episode> episodes) {
        this.span = span;
        this.episodes = episodes;
        Set<Operation> seen = new HashSet<>();
        for (long bucket = 0; bucket < (span.end() - span.start()) / BUCKET_NANOS; bucket++)
            waits.put(bucket, new ArrayList<>());
        for (Exchange exchange : exchanges) {
            if (!(exchange.operation() instanceof Pay) || exchange.due() > span.end()) continue;
            if (exchange.reply().unknown()) {
                unknown.add(exchange);
            } else if (seen.add(exchange.operation())) {
                answered.add(exchange);
                List<Long> bucket = waits.get((exchange.answered() - span.start()) / BUCKET_NANOS);
                if (bucket != null) bucket.add(waited(exchange));
            }
        }
        waits.values().forEach(bucket -> bucket.sort(null));
    }

    /** For each fault, the longest wait of a payment that fell due during it, and of one that never tried its victim. */
    String table() {
        var text = new StringBuilder(
                "   at, s  lasted  healthy  longest wait  elsewhere  unknown  last answer  fault\n");
        for (Episode episode : episodes) {
            Window window = episode.window();
            List<Exchange> affected = answered.stream()
                    .filter(e -> e.answered() >= window.start() && e.due() <= window.end()).toList();
            List<Exchange> lost = unknown.stream()
                    .filter(e -> e.answered() >= window.start() && e.due() <= window.end()).toList();
            Set<Operation> triedVictim = lost.stream().filter(e -> e.node() == episode.victim())
                    .map(Exchange::operation).collect(Collectors.toSet());
            long elsewhere = affected.stream()
                    .filter(e -> e.node() != episode.victim() && !triedVictim.contains(e.operation()))
                    .mapToLong(Timeline::waited).max().orElse(0);
            text.append(format("%8.1f %7.1f %+8.1f %13.2f %10.2f %8d %+12.1f  %s%n", window.start() / 1e9,
                    (window.end() - window.start()) / 1e9,
                    (episode.healthy() - window.end()) / 1e9,
                    affected.stream().mapToLong(Timeline::waited).max().orElse(0) / 1e9, elsewhere / 1e9,
                    lost.stream().map(Exchange::operation).distinct().count(),
                    (affected.stream().mapToLong(Exchange::answered).max().orElse(window.end()) - window.end()) / 1e9,
                    episode.name()));
        }
        return text + format("%,d payments were answered in %.0f s; the longest wait was %.2f s.%n", answered.size(),
                (span.end() - span.start()) / 1e9,
                answered.stream().mapToLong(Timeline::waited).max().orElse(0) / 1e9);
    }

    String svg() {
        int upper = LABELS + PANEL;
        int lower = upper + GAP + PANEL;
        var svg = new StringBuilder(
                format("""
                        <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %1$d %2$d" width="%1$d" height="%2$d" font-family="sans-serif" font-size="12">
                        <rect width="100%%" height="100%%" fill="white"/>
                        """,
                        LEFT + WIDTH + LABELS, lower + GAP));
        for (Episode episode : episodes) {
            double x = x((double) episode.window().start());
            svg.append(format("""
                    <rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#fde2d8"><title>%s</title></rect>
                    <text transform="translate(%.1f %d) rotate(-55)">%s</text>
                    """, x, LABELS, x((double) episode.window().end()) - x, lower - LABELS, episode.name(), x + 6,
                    LABELS - 4, episode.name().split(":", 2)[0]));
        }
        double perBucket = 1e9 / BUCKET_NANOS;
        double peak = Math.max(1, waits.values().stream().mapToInt(List::size).max().orElse(0) * perBucket);
        for (int i = 0; i <= 4; i++)
            svg.append(gridLine(upper - PANEL * i / 4.0, format("%,.0f", peak * i / 4)));
        for (int i = 0; i <= LATENCY_DECADES; i++)
            svg.append(gridLine(lower - PANEL * (double) i / LATENCY_DECADES, format("%,.0f", Math.pow(10, i))));
        long tickSeconds = 10 * (1 + (span.end() - span.start()) / 200_000_000_000L);
        for (long second = tickSeconds; second * 1e9 < span.end(); second += tickSeconds) {
            if (second * 1e9 >= span.start())
                svg.append(format("<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%d s</text>%n", x(second * 1e9),
                        lower + 20, second));
        }
        svg.append(curve("payments/s", "#1f5fa8", upper - PANEL + 12,
                bucket -> upper - PANEL * bucket.size() * perBucket / peak));
        svg.append(
                curve("p99 wait, ms", "#b3261e", lower - PANEL + 12, bucket -> lower - PANEL * height(bucket, 0.99)));
        svg.append(
                curve("median wait, ms", "#2e7d32", lower - PANEL + 28, bucket -> lower - PANEL * height(bucket, 0.5)));
        return svg + "</svg>\n";
    }

    private static double height(List<Long> sortedWaits, double quantile) {
        if (sortedWaits.isEmpty()) return Double.NaN;
        return Math.clamp(Math.log10(sortedWaits.get((int) (quantile * sortedWaits.size())) / 1e6) / LATENCY_DECADES, 0,
                1);
    }

    /** The line breaks where there is no value. */
    private String curve(String name, String colour, int labelY, ToDoubleFunction<List<Long>> yOf) {
        var path = new StringBuilder();
        boolean drawing = false;
        for (Map.Entry<Long, List<Long>> bucket : waits.entrySet()) {
            double y = yOf.applyAsDouble(bucket.getValue());
            if (!Double.isNaN(y))
                path.append(format("%s%.1f %.1f", drawing ? "L" : "M",
                        x(span.start() + (bucket.getKey() + 0.5) * BUCKET_NANOS), y));
            drawing = !Double.isNaN(y);
        }
        return format("<path d=\"%s\" fill=\"none\" stroke=\"%s\"/><text x=\"%d\" y=\"%d\" fill=\"%s\">%s</text>%n",
                path, colour, LEFT + WIDTH + 8, labelY, colour, name);
    }

    private static String gridLine(double y, String label) {
        return format(
                "<path d=\"M%d %.1fh%d\" stroke=\"#ccc\"/><text x=\"%d\" y=\"%.1f\" text-anchor=\"end\">%s</text>%n",
                LEFT, y, WIDTH, LEFT - 6, y + 4, label);
    }

    private double x(double nanos) {
        return LEFT + WIDTH * (nanos - span.start()) / (span.end() - span.start());
    }

    private static long waited(Exchange exchange) {
        return exchange.answered() - exchange.due();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
