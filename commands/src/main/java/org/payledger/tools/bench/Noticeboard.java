package org.payledger.tools.bench;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.Outcome;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.Payment;
import org.payledger.tools.cli.CommandFailure;

/**
 * Carries notes between the generators of one run, which have nothing in common but the cluster. A note is the metadata
 * of some payments without a fee, between two accounts of the board's own, and their keys name its topic.
 */
final class Noticeboard {
    private static final int FIELDS = 19;
    private static final int FIELD_CHARS = 500;
    private static final String MORE = "more";
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofMinutes(20);

    private final LedgerClient ledger;
    private final String run;
    private final NewAccount writer;
    private final NewAccount reader;

    Noticeboard(LedgerClient ledger, String run, String currency) {
        this.ledger = ledger;
        this.run = run;
        writer = NewAccount.customer(run + "-writer", currency, Population.CUSTOMER_OPENING_BALANCE);
        reader = NewAccount.merchant(run + "-reader", currency);
        Stream.of(writer, reader).forEach(account -> ledger.createAccount(account).join().orThrow());
    }

    void post(String topic, Object note) throws IOException {
        var packed = new ByteArrayOutputStream();
        try (var out = new DeflaterOutputStream(packed)) {
            out.write(Json.MAPPER.writeValueAsBytes(note));
        }
        String text = Base64.getEncoder().encodeToString(packed.toByteArray());
        for (int page = 0, at = 0; at < text.length(); page++) {
            Map<String, String> fields = new HashMap<>();
            for (; fields.size() < FIELDS && at < text.length(); at += FIELD_CHARS) {
                fields.put(Integer.toString(fields.size()),
                        text.substring(at, Math.min(text.length(), at + FIELD_CHARS)));
            }
            if (at < text.length()) fields.put(MORE, "yes");
            Outcome<Payment> posted = ledger.pay(key(topic, page),
                    new NewPayment(writer.id(), reader.id(), 1, 0, writer.currency(), fields)).join();
            if (posted instanceof Outcome.Unknown<Payment> unknown
                    && unknown.lastProblem().code().equals("idempotency_key_reused")) {
                throw new CommandFailure("run " + run + " has had this generator already: give a new --run");
            }
            posted.orThrow();
        }
    }

    /** Waits until a note has been posted, and reads it. */
    <T> T await(String topic, Class<T> type) throws IOException, InterruptedException {
        StringBuilder text = new StringBuilder();
        Map<String, String> fields;
        int page = 0;
        do {
            fields = awaitPage(key(topic, page++));
            for (int field = 0; field < FIELDS; field++) {
                text.append(fields.getOrDefault(Integer.toString(field), ""));
            }
        } while (fields.containsKey(MORE));
        try (var in = new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text.toString())))) {
            return Json.MAPPER.readValue(in, type);
        }
    }

    private Map<String, String> awaitPage(String key) throws InterruptedException {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < PATIENCE.toNanos();) {
            Optional<Payment> page = ledger.paymentByKey(key);
            if (page.isPresent()) return page.get().metadata();
            Thread.sleep(POLL);
        }
        throw new CommandFailure("no generator wrote " + key + " within " + PATIENCE.toMinutes() + " minutes");
    }

    private String key(String topic, int page) {
        return run + "/" + topic + "/" + page;
    }
}
