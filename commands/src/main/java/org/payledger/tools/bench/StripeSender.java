package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.payledger.tools.load.LoadClient;
import org.payledger.tools.load.Request;
import org.payledger.tools.load.Response;
import org.payledger.tools.load.StripeSigner;
import org.payledger.tools.processor.model.Fact;

/** Reports one loop's facts as Stripe would: each event is a request of its own, and a success has two, which race. */
final class StripeSender {
    private static final List<Template> SUCCESS = List.of(Template.of("charge.succeeded"),
            Template.of("payment_intent.succeeded"));
    private static final List<Template> REFUND = List.of(Template.of("refund.created"));
    private static final List<Template> DISPUTE = List.of(Template.of("charge.dispute.created"));

    /** @param pieces text and placeholders in turn */
    private record Template(List<String> pieces) {
        static Template of(String type) {
            try (InputStream in = Template.class.getResourceAsStream("/bench/" + type + ".template")) {
                String text = new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
                return new Template(List.of(text.splitWithDelimiters("\\$[a-z]+", -1)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final LoadClient client;
    private final StripeSigner signer;
    private final String currency;
    private final StringBuilder text = new StringBuilder();

    StripeSender(LoadClient client, String secret, String currency) {
        this.client = client;
        this.currency = currency.toLowerCase(Locale.ROOT);
        signer = new StripeSigner(secret);
    }

    /** The answer is that of an event which was not applied, if there is one. */
    void announce(Payment payment, Fact fact, Consumer<Answer> done) {
        List<Template> events = switch (fact.kind()) {
            case PAYMENT_SUCCEEDED -> SUCCESS;
            case REFUND_SUCCEEDED -> REFUND;
            case DISPUTE_OPENED -> DISPUTE;
            default -> throw new IllegalArgumentException("the standard mix has no " + fact.kind());
        };
        List<Answer> answers = new ArrayList<>(events.size());
        for (Template event : events) {
            send(signer.webhook(fill(event, payment, fact)), System.nanoTime(), response -> {
                answers.add(Answer.of(response));
                if (answers.size() < events.size()) return;
                done.accept(answers.stream().min(Comparator.comparing(StripeSender::isApplied)).orElseThrow());
            });
        }
    }

    /** A busy node asks for a pause of a second, and Stripe waits longer than that. */
    private void send(Request event, long sinceNanos, Consumer<Response> done) {
        client.send(event, response -> {
            if (response.retryable() && System.nanoTime() - sinceNanos < Sender.PATIENCE.toNanos()) {
                client.loop().schedule(() -> send(event, sinceNanos, done),
                        ThreadLocalRandom.current().nextLong(1000, 2000), TimeUnit.MILLISECONDS);
            } else {
                done.accept(response);
            }
        });
    }

    /** An event that is ignored, or listed as an exception, gets 200 too. */
    static boolean isApplied(Answer answer) {
        return answer.status() == 200 && answer.body().status.equals("applied");
    }

    private byte[] fill(Template event, Payment payment, Fact fact) {
        String suffix = HexFormat.of().toHexDigits(payment.keyHigh) + HexFormat.of().toHexDigits((int) payment.keyLow);
        long now = Instant.now().getEpochSecond();
        text.setLength(0);
        for (String piece : event.pieces) {
            switch (piece) {
                case "$event" -> text.append(Long.toHexString(ThreadLocalRandom.current().nextLong()));
                case "$now" -> text.append(now);
                case "$suffix" -> text.append(suffix);
                case "$payment" -> text.append(payment.id);
                case "$subject" -> text.append(fact.subject());
                case "$amount" -> text.append(fact.amount());
                case "$currency" -> text.append(currency);
                default -> text.append(piece);
            }
        }
        return text.toString().getBytes(UTF_8);
    }
}
