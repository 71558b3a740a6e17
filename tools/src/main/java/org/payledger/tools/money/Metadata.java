package org.payledger.tools.money;

import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The option that attaches the user's own fields to a write. */
final class Metadata {
    @Option(names = "--metadata", paramLabel = "NAME=VALUE", description = "A field of your own. May be repeated.")
    private Map<String, String> fields = new LinkedHashMap<>();

    Map<String, String> fields() {
        return fields;
    }
}
