package org.payledger.tools.money;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The options that attach the user's own fields and reference to a write. */
final class Metadata {
    @Option(names = "--metadata", paramLabel = "NAME=VALUE", description = "A field of your own. May be repeated. It can never be erased, so give no personal data.")
    private List<String> given = new ArrayList<>();

    @Option(names = "--reference", paramLabel = "TEXT", description = "What it can be found by, such as an order's number.")
    @Nullable
    String reference;

    Map<String, String> fields() {
        var fields = new LinkedHashMap<String, String>();
        for (String field : given) {
            String[] parts = field.split("=", 2);
            if (parts.length < 2 || fields.put(parts[0], parts[1]) != null)
                throw new CommandFailure("--metadata " + field + ": give each NAME=VALUE once", ExitCode.USAGE);
        }
        return fields;
    }
}
