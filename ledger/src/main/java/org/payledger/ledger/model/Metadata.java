package org.payledger.ledger.model;

import java.util.Comparator;
import java.util.List;
import org.payledger.codec.Codec;

/** A caller's own labels, kept in order of name so that their order in the request does not matter. */
public record Metadata(List<Label> labels) {
    public static final Metadata NONE = new Metadata(List.of());
    public static final Codec<Metadata> CODEC = Codec.of(Metadata.class);

    public record Label(String name, String value) {}

    public Metadata {
        if (labels.size() > 1) labels = labels.stream().sorted(Comparator.comparing(Label::name)).toList();
    }
}
