package org.payledger.tools.verify;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.client.model.ChainHead;
import org.payledger.storage.files.FileFailures;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.ExitCode;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The file that {@code payledger heads} writes, which is also the answer of {@code GET /v1/heads}. */
record KeptHeads(List<ChainHead> data) {
    private static final long MOST_POSITION = 1L << 48;
    private static final int MOST_BYTES = 16 << 20;

    static KeptHeads read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] text = in.readNBytes(MOST_BYTES + 1);
            if (text.length > MOST_BYTES) throw malformed(file, "it is too large");
            JsonNode heads = Json.MAPPER.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(text).path("data");
            if (!heads.isArray() || heads.isEmpty()) throw malformed(file, "it has no heads in 'data'");
            return new KeptHeads(heads.valueStream().map(head -> parse(file, head)).toList());
        } catch (JacksonException e) {
            throw malformed(file, "it is not one JSON document");
        } catch (DateTimeParseException e) {
            throw malformed(file, "a head's 'time' is not a time");
        } catch (IOException e) {
            throw new CommandFailure(FileFailures.describe(e), ExitCode.USAGE);
        }
    }

    private static ChainHead parse(Path file, JsonNode head) {
        if (!isWithin(head.path("shard"), 0, Character.MAX_VALUE) || !isWithin(head.path("position"), 1, MOST_POSITION)
                || !head.path("time").isString() || !head.path("hash").stringValue("").matches("[0-9a-f]{64}")) {
            throw malformed(file, "each head needs a 'shard', a 'position', a 'time' and a 'hash' of 64 hex digits");
        }
        return new ChainHead(head.required("shard").asInt(), head.required("position").asLong(),
                Instant.parse(head.required("time").asString()), head.required("hash").asString());
    }

    private static boolean isWithin(JsonNode number, long least, long most) {
        return number.isIntegralNumber() && number.canConvertToLong() && number.asLong() >= least
                && number.asLong() <= most;
    }

    private static CommandFailure malformed(Path file, String why) {
        return new CommandFailure(file + " is not the output of payledger heads: " + why, ExitCode.USAGE);
    }

    /**
     * Compares each head with its seal, and adds what it finds to a verification's report. That has recomputed the chain up to
     * each seal, unless the seal has left the nodes and it read no history. So this comes afterwards, when no more can leave
     * unnoticed.
     */
    void compare(LedgerClient client, boolean hasReadHistory, ObjectNode report) {
        int matches = 0;
        for (ChainHead kept : data) {
            String name = "the head of " + Json.time(kept.time()) + " at position " + kept.position();
            String gap = null;
            try {
                JsonNode seal = sealAt(client, kept);
                if (seal == null || !Json.MAPPER.treeToValue(seal, ChainHead.class).equals(kept)) {
                    report.withArray("findings").addObject().put("kind", "head").put("shard", kept.shard())
                            .put("subject", name).put("detail", seal == null ? "is missing" : "differs");
                } else if (seal.required("archived").asBoolean() && !hasReadHistory) {
                    gap = "has left the nodes, so give --history";
                } else {
                    matches++;
                }
            } catch (LedgerException e) {
                gap = "could not be read: " + e.problem();
            }
            if (gap != null) report.withArray("unchecked").add("Shard " + kept.shard() + ": " + name + " " + gap + ".");
        }
        report.put("heads", matches);
    }

    private static @Nullable JsonNode sealAt(LedgerClient client, ChainHead kept) {
        try {
            return client.get("/v1/heads/" + kept.shard() + "?position=" + kept.position(), "hash", "archived");
        } catch (LedgerException e) {
            if (e.problem().code().equals("head_not_found")) return null;
            throw e;
        }
    }
}
