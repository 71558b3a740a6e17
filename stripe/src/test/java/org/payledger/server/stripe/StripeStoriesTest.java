package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Dispute;
import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Whatever happens at Stripe, and however its events are shuffled and repeated, the merchant ends with the sum of the
 * gross amounts of Stripe's balance transactions. {@code -Dstories=N} tries N times as many.
 */
@Tag("slow")
class StripeStoriesTest {
    private static final int FACTOR = Integer.getInteger("stories", 1);
    private static final String ELSEWHERE = "elsewhere";

    /** Amounts are few, so that refunds often look like each other and like the rest of a capture. */
    private static final class Story {
        static final long UNIT = 500;

        final RandomGenerator random;
        final Sale sale;
        final long amount;
        /** Whether refunds name a payment too, which may be another one. */
        final boolean labels;
        boolean hasStrayed;
        /** What Stripe has paid out for the refunds that name another payment. */
        long astray;

        Story(RandomGenerator random, Sale sale, boolean labels) {
            this.labels = labels;
            this.random = random;
            this.sale = sale;
            amount = sale.intent.getAmount();
        }

        long upTo(long most) {
            return UNIT * random.nextLong(1, most / UNIT + 1);
        }

        /** Returns whether money was collected. */
        boolean tell() {
            for (int attempts = random.nextInt(5) - 2; attempts > 0; attempts--) {
                if (random.nextBoolean()) sale.decline();
                else
                    sale.submitDebit().bounce();
            }
            switch (random.nextInt(10)) {
                case 0 -> sale.submitDebit().bounce();
                case 1 -> sale.authorize().cancel();
                case 2 -> sale.authorize().cancelWithOldSdk();
                case 3 -> sale.submitDebit().succeed();
                case 4 -> sale.authorize().capture(upTo(amount));
                case 5, 6 -> sale.authorize().captureWithOldSdk(upTo(amount - UNIT));
                case 7, 8 -> captureSeveralTimes();
                default -> sale.pay();
            }
            if (sale.gross == 0 && !sale.intent.getStatus().equals("succeeded")) return false;
            for (int steps = random.nextInt(5); steps > 0 && sale.gross > 0; steps--) {
                if (random.nextBoolean()) refund();
                else
                    dispute();
            }
            return true;
        }

        void captureSeveralTimes() {
            sale.authorize();
            long left = amount;
            do {
                long part = upTo(left);
                left -= part;
                sale.captureSome(part);
                if (random.nextBoolean()) refund();
            } while (left > 0 && random.nextBoolean());
            sale.capture(upTo(left + UNIT) - UNIT);
        }

        void refund() {
            boolean slow = random.nextInt(3) == 0;
            boolean strays = labels && random.nextInt(3) == 0;
            Map<String, String> own = labels && random.nextBoolean() ? sale.intent.getMetadata() : Map.of();
            Refund refund = sale.refund(upTo(sale.gross), slow ? "pending" : "succeeded",
                    strays ? Map.of("payledger_key", ELSEWHERE) : own);
            for (int edits = strays ? 0 : random.nextInt(8) - 5; edits > 0; edits--) {
                sale.label(refund, "own-" + random.nextLong());
            }
            if (random.nextInt(3) == 0) sale.finish(refund, random.nextBoolean());
            hasStrayed |= strays;
            if (strays && !refund.getStatus().equals("failed")) astray += refund.getAmount();
        }

        void dispute() {
            Dispute dispute = sale.inquire(upTo(sale.gross));
            long whole = dispute.getAmount();
            switch (random.nextInt(13)) {
                case 0 -> sale.close(dispute, "warning_closed", 0);
                case 1 -> sale.close(dispute, "prevented", 0);
                case 2 -> sale.withdraw(dispute, "prevented");
                case 3 -> sale.withdraw(dispute, "needs_response");
                case 4 -> sale.close(sale.withdraw(dispute, "needs_response"), "won", whole);
                case 12 -> {
                    sale.step(dispute, "updated", "needs_response");
                    dispute.setAmount(upTo(whole));
                    sale.withdraw(dispute, random.nextBoolean() ? "lost" : "under_review");
                }
                case 5 -> sale.close(sale.withdraw(dispute, "under_review"), "won", upTo(whole));
                case 6 -> {
                    sale.close(sale.withdraw(dispute, "needs_response"), "lost", 0);
                    sale.close(dispute, "won", whole);
                }
                case 7 -> {
                    sale.step(dispute, "updated", "needs_response");
                    sale.close(dispute, "prevented", 0);
                    if (random.nextBoolean()) sale.withdraw(dispute, "prevented");
                }
                case 8 -> {
                    sale.close(sale.withdraw(dispute, "needs_response"), "under_review", whole);
                    sale.withdraw(dispute, random.nextBoolean() ? "lost" : "under_review");
                }
                default -> sale.close(sale.withdraw(dispute, "needs_response"), "lost", upTo(whole) - UNIT);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 120, false", "true, 15, false", "false, 60, true", "true, 10, true"})
    void theMerchantHoldsWhatStripeMoved(boolean negativeSeeds, int stories, boolean labels, @TempDir Path dir)
            throws IOException {
        try (var rig = new StripeRig(dir, true, false)) {
            rig.pay(ELSEWHERE, 1);
            for (int seed = 0; seed < stories * FACTOR; seed++) {
                play(rig, "story-" + seed, new SplittableRandom(negativeSeeds ? ~seed : seed), labels);
            }
            assertThat(rig.state(ELSEWHERE)).isEqualTo("pending 1");
        }
    }

    private static void play(StripeRig rig, String key, RandomGenerator random, boolean labels) {
        long amount = Story.UNIT * random.nextInt(2, 7);
        boolean paidFirst = random.nextInt(4) > 0;
        String id = paidFirst ? rig.pay(key, amount) : "";
        Map<String, String> name = paidFirst && random.nextBoolean()
                ? Map.of("payledger_payment", id)
                : Map.of("payledger_key", key);
        var first = new Story(random, new Sale(rig.account, amount, "usd", name), labels);
        boolean collected = first.tell();
        long gross = first.sale.gross + first.astray;
        boolean strayed = first.hasStrayed;
        boolean twice = false;
        if (random.nextInt(4) == 0) {
            var second = new Story(random, new Sale(rig.account, amount, "usd", name), labels);
            twice = second.tell() && collected;
            // The ledger follows one charge, and lists the other.
            if (!twice) gross += second.sale.gross + second.astray;
            strayed |= second.hasStrayed;
        }

        List<Event> events = rig.account.take();
        events.addAll(events.stream().filter(_ -> random.nextInt(4) == 0).toList());
        Collections.shuffle(events, random);
        int early = paidFirst ? 0 : random.nextInt(events.size() + 1);
        List<String> answers = new ArrayList<>(rig.send(events.subList(0, early)));
        if (!paidFirst) rig.pay(key, amount);
        answers.addAll(rig.send(events.subList(early, events.size())));

        String told = key + ": " + events.stream().map(Event::getType).toList();
        assertThat(answers).as(told).allMatch(answer -> answer.startsWith("20"));
        assertThat(rig.node.balance(key)).as(told).isEqualTo(gross);
        List<String> kinds = new ArrayList<>();
        if (twice) kinds.add("second_charge");
        if (strayed) kinds.add("contradiction");
        List<JsonNode> exceptions = rig.exceptions();
        assertThat(exceptions.stream().map(one -> one.required("kind").asString()).distinct())
                .as("%s %s", told, exceptions).containsExactlyInAnyOrderElementsOf(kinds);
        exceptions.forEach(one -> rig.node.keyed("/v1/exceptions/" + one.required("id").asString() + "/close", key,
                "{'note':'seen'}"));
    }
}
