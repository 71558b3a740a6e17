package org.payledger.server.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.server.api.Times;

/** Ledger times, with both ends. A list of spans is in order, and none touches the next. */
public record Span(long fromMicros, long untilMicros) {
    /** The times that are in any of some spans, of which empty ones are ignored. */
    static List<Span> union(Stream<Span> spans) {
        List<Span> joined = new ArrayList<>();
        spans.filter(span -> span.fromMicros <= span.untilMicros).sorted(Comparator.comparingLong(Span::fromMicros))
                .forEach(next -> {
                    Span last = joined.isEmpty() ? null : joined.getLast();
                    if (last == null || next.fromMicros - 1 > last.untilMicros) joined.add(next);
                    else
                        joined.set(joined.size() - 1,
                                new Span(last.fromMicros, Math.max(last.untilMicros, next.untilMicros)));
                });
        return joined;
    }

    static List<Span> intersection(List<Span> some, List<Span> others) {
        return union(some.stream().flatMap(one -> others.stream().map(other -> new Span(
                Math.max(one.fromMicros, other.fromMicros), Math.min(one.untilMicros, other.untilMicros)))));
    }

    boolean holds(long timeMicros) {
        return fromMicros <= timeMicros && timeMicros <= untilMicros;
    }

    @Override
    public String toString() {
        return Times.format(fromMicros) + " to " + Times.format(untilMicros);
    }
}
