package org.payledger.ledger.model;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;

/**
 * A caller's own words on a transaction.
 *
 * @param labels in order of name, so that their order in the request does not matter
 * @param reference what the transaction can be found by
 */
public record Metadata(List<Label> labels, @Since(6) @Nullable String reference) {
    public static final Metadata NONE = new Metadata(List.of());
    public static final Codec<Metadata> CODEC = Codec.of(Metadata.class);

    public record Label(String name, String value) {}

    public Metadata(List<Label> labels) {
        this(labels, null);
    }

    public Metadata {
        if (labels.size() > 1) labels = labels.stream().sorted(Comparator.comparing(Label::name)).toList();
    }

    /** The same, with another's labels if it has none, and another's reference if it has none. */
    public Metadata orElse(Metadata other) {
        return new Metadata(labels.isEmpty() ? other.labels : labels, reference == null ? other.reference : reference);
    }
}
