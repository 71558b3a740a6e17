package org.payledger.server.stripe;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The payments that a charge's refunds and disputes name in their own metadata. Such a label never chooses the charge's
 * payment. If it names another, its object is <em>astray</em>: that payment may have recorded the refund already.
 *
 * @param all the latest of each object. Of the charge itself, it has only the times of the last edit that gave a name, and of the last removal
 */
record Labels(List<Label> all) {
    static final Labels NONE = new Labels(List.of());

    /**
     * @param name null if the object has none
     * @param time its event's, in microseconds
     * @param revised whether it comes from an edit or a fetch, and so follows any other of its second
     */
    record Label(String object, @Nullable PaymentName name, long time, boolean revised, boolean astray) {
        static Label of(JsonNode object, Envelope event) {
            return new Label(Envelope.idOf(object), PaymentName.in(object), event.time(),
                    event.type().isEmpty() || event.editsLabels(), false);
        }

        private boolean isOlderThan(Label other) {
            return time < other.time || (time == other.time && !revised);
        }
    }

    Labels with(Label news) {
        Label known = all.stream().filter(label -> label.object.equals(news.object)).findAny().orElse(null);
        if (known == null) {
            boolean saysNothing = news.name == null && !news.revised;
            return saysNothing ? this : new Labels(Stream.concat(all.stream(), Stream.of(news)).toList());
        }
        return news.isOlderThan(known)
                ? this
                : new Labels(all.stream().map(label -> label.equals(known) ? news : label).toList());
    }

    /** @param fits whether a name allows the charge's payment. It is asked once for each */
    Labels judged(Predicate<PaymentName> fits) {
        Map<PaymentName, Boolean> answers = new HashMap<>();
        return new Labels(all.stream().map(label -> new Label(label.object, label.name, label.time, label.revised,
                label.name != null && !answers.computeIfAbsent(label.name, fits::test))).toList());
    }

    List<Label> astray() {
        return all.stream().filter(Label::astray).toList();
    }

    /** Whether an object's label has been edited since an event. */
    boolean supersede(String object, Envelope event) {
        return all.stream().anyMatch(label -> label.object.equals(object) && label.time > event.time());
    }

    /** What stands for the removals of a charge's own label. No id has this form. */
    static String removalsOf(String charge) {
        return charge + "\n";
    }

    boolean haveEditOf(String charge) {
        return all.stream().anyMatch(label -> label.object.equals(charge) || label.object.equals(removalsOf(charge)));
    }

    boolean namesAPayment(String object) {
        return all.stream().anyMatch(label -> label.name != null && label.object.equals(object));
    }

    /** Null in place of {@link #NONE}. One past the limit is forgotten with its object. */
    @Nullable
    Labels stored() {
        return all.isEmpty() ? null : new Labels(all.stream().limit(ChargeFile.MAX_ENTRIES).toList());
    }
}
