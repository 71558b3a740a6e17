package org.payledger.tools.chaos.check;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Views.ListedException;
import org.payledger.tools.chaos.history.Window;

/** The exceptions at the end of a run, open and closed. */
final class Listed {
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\s,:]+");

    /** An exception that the model expects. It is known by the ids and sums in its text, and not by its wording. */
    record Matter(String kind, List<String> words) {
        static Matter of(String kind, Object... words) {
            return new Matter(kind, Stream.of(words).map(String::valueOf).toList());
        }

        static Matter about(String kind, Fact fact) {
            return fact.part() == null ? of(kind, fact.type()) : of(kind, fact.type(), fact.part(), fact.amount());
        }

        /** The words must come in their order. */
        boolean is(ListedException listed) {
            String text = " " + BETWEEN_WORDS.matcher(listed.detail()).replaceAll(" ") + " ";
            int at = listed.kind().equals(kind) ? 0 : -1;
            for (int i = 0; i < words.size() && at >= 0; i++)
                at = text.indexOf(" " + words.get(i) + " ", at);
            return at >= 0;
        }
    }

    private final Map<String, List<ListedException>> bySubject;

    /** When the list was read. */
    final Window window;

    Listed(List<ListedException> rows, Window window) {
        this.window = window;
        bySubject = rows.stream().collect(Collectors.groupingBy(ListedException::subject));
    }

    List<ListedException> about(@Nullable String subject) {
        return bySubject.getOrDefault(subject, List.of());
    }

    boolean has(@Nullable String subject, Matter matter) {
        return about(subject).stream().anyMatch(matter::is);
    }

    boolean isUnmatched(Notify notify) {
        return has(notify.paymentKey(), Matter.about("unmatched", notify.fact()));
    }
}
