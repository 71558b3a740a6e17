package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * A card sale's requests and events end in one state, whatever their order. A payout follows each step, and never takes
 * more than Stripe is known to have captured. {@code -Dstories=N} tries N times as many.
 */
class StripeOrdersTest {
    private static final int FACTOR = Integer.getInteger("stories", 1);
    private static final int ORDERS = 4;
    private static final long UNIT = 1000;
    private static final long AMOUNT = 6 * UNIT;
    private static final String DECOY = "decoy";

    /** What must have happened before a step can. */
    private enum Needs {
        NOTHING, PAYMENT, LABEL
    }

    private record Step(String name, Needs needs, Runnable action) {}

    /** One telling of a seed's story, with accounts and keys of its own. */
    private static final class Story {
        private final StripeRig rig;
        private final RandomGenerator random;
        private final String key;
        private final List<String> sellers;
        private final List<Map<String, String>> names = new ArrayList<>();
        private final List<Step> steps = new ArrayList<>();
        private final List<String> told = new ArrayList<>();
        private final Map<String, Long> paidOut = new HashMap<>();
        private final Sale sale;
        private String payment = "";
        private boolean labelled;
        /** The largest total in the events so far. */
        private long captured;

        Story(StripeRig rig, long seed, String key) {
            this.rig = rig;
            this.key = key;
            random = new SplittableRandom(seed);
            sellers = random.nextBoolean() ? List.of(key) : List.of(key, key + "-b");
            sellers.forEach(
                    id -> rig.node.post("/v1/accounts", "{'id':'" + id + "','kind':'merchant','currency':'USD'}"));
            sell();
            sale = new Sale(rig.account, AMOUNT, "usd", anyName());
            collect();
            for (int number = random.nextInt(3); number > 0 && sale.gross > 0; number--)
                adjust("r" + number);
            if (random.nextInt(3) == 0) sale.relabel(anyName());
            rig.account.take().forEach(event -> add(event, Needs.NOTHING));
            boolean strays = random.nextInt(4) == 0 && sale.intent.getAmountReceived() > 0;
            if (!strays) return;
            Map<String, String> own = sale.charge.getMetadata();
            sale.relabel(Map.of("payledger_key", DECOY)).relabel(own);
            rig.account.take().forEach(event -> add(event, Needs.LABEL));
        }

        private void sell() {
            String terms = sellers.size() == 1
                    ? "'fee':0"
                    : "'splits':" + sellers.stream()
                            .map(id -> "{'merchant':'" + id + "','amount':" + AMOUNT / 2 + ",'fee':0}").toList();
            String card = "{'processor':'stripe','currency':'USD','amount':" + AMOUNT + ",";
            String merchant = "'merchant':'" + key + "',";
            names.add(Map.of("payledger_key", key));
            if (random.nextBoolean()) {
                payment = rig.node
                        .keyed("/v1/payments", key, card + (sellers.size() == 1 ? merchant : "") + terms + "}")
                        .text("id");
                names.add(Map.of("payledger_payment", payment));
                return;
            }
            String hold = rig.node.keyed("/v1/holds", key, card + merchant + "'expires_in':31000000}").text("id");
            names.add(Map.of("payledger_payment", hold));
            Runnable capture = () -> payment = rig.node
                    .keyed("/v1/holds/" + hold + "/capture", key + "-c", "{'amount':" + AMOUNT + "," + terms + "}")
                    .text("id");
            if (random.nextInt(3) > 0) {
                steps.add(new Step("capture", Needs.NOTHING, capture));
                return;
            }
            capture.run();
            names.addAll(List.of(Map.of("payledger_payment", payment), Map.of("payledger_key", key + "-c")));
        }

        private void collect() {
            long part = UNIT * random.nextLong(3, 6);
            switch (random.nextInt(8)) {
                case 0, 1 -> {
                    sale.finish(sale.submitDebit().refund(UNIT, "pending", anyName()), false);
                    if (random.nextBoolean()) sale.succeed();
                    else
                        sale.bounce();
                }
                case 2 -> {
                    sale.authorize().release(anyName());
                    sale.cancel();
                }
                case 3 -> sale.authorize().capture(part);
                case 4, 5 -> {
                    sale.authorize().captureWithOldSdk(part);
                    if (random.nextBoolean()) record(sale.lastRefund.getId(), AMOUNT - part, "");
                }
                case 6 -> sale.authorize().captureSome(UNIT).capture(part - UNIT);
                default -> sale.pay();
            }
        }

        private void adjust(String own) {
            if (random.nextInt(3) == 0) {
                boolean won = random.nextBoolean();
                sale.close(sale.withdraw(sale.inquire(UNIT), "needs_response"), won ? "won" : "lost", won ? UNIT : 0);
                return;
            }
            Map<String, String> labels = new HashMap<>(random.nextBoolean() ? anyName() : Map.of());
            if (random.nextBoolean()) labels.put("payledger_refund", own);
            Refund refund = sale.refund(UNIT, "succeeded", labels);
            if (random.nextBoolean()) {
                record(labels.getOrDefault("payledger_refund", refund.getId()), UNIT,
                        ",'merchant':'" + sellers.get(random.nextInt(sellers.size())) + "'");
            }
            if (random.nextInt(4) == 0) sale.finish(refund, false);
        }

        private void record(String refund, long amount, String more) {
            UnaryOperator<String> ask = attempt -> rig.node.keyed("/v1/refunds", key + refund + attempt, "{'payment':'"
                    + payment + "','refund':'" + refund + "','amount':" + amount + ",'allow_owed':true" + more + "}")
                    .json().path("code").asString("accepted");
            steps.add(new Step("request for " + amount, Needs.PAYMENT, () -> {
                told.add(ask.apply("-1"));
                // A recorded release takes room until its event comes, so a true refund may need a second try.
                if (told.getLast().equals("refund_exceeds_payment"))
                    steps.add(new Step("second try", Needs.PAYMENT, () -> told.add(ask.apply("-2"))));
            }));
        }

        private Map<String, String> anyName() {
            return names.get(random.nextInt(names.size()));
        }

        private void add(Event event, Needs needs) {
            JsonNode object = StripeApi.parse(event.toJson().getBytes(UTF_8)).at("/data/object");
            var step = new Step(event.getType(), needs, () -> {
                assertThat(rig.send(event.toJson())).as("%s", this).startsWith("20");
                labelled |= object.path("object").asString().equals("charge");
                captured = Math.max(captured, object.path("amount_received").asLong(0));
                if (object.path("status").asString().equals("succeeded"))
                    captured = Math.max(captured, object.path("amount_captured").asLong(0));
            });
            steps.addAll(Collections.nCopies(random.nextInt(6) == 0 ? 2 : 1, step));
        }

        /** Returns the payment's status, and what each seller has had. */
        List<Object> play(RandomGenerator order, boolean withApi) {
            if (order.nextBoolean()) steps.add(new Step("keys expire", Needs.LABEL, rig::expireKeys));
            Collections.shuffle(steps, order);
            while (!steps.isEmpty()) {
                Step step = steps.stream().filter(this::isReady).findFirst().orElseThrow();
                steps.remove(step);
                told.add(step.name);
                step.action.run();
                assertThat(payOut()).as("%s", this)
                        .isLessThanOrEqualTo(withApi ? sale.intent.getAmountReceived() : captured);
            }
            List<Long> had = sellers.stream().map(this::earned).toList();
            JsonNode shown = rig.node.get("/v1/payments/" + payment).json();
            assertThat(had.stream().mapToLong(Long::longValue).sum()).as("%s is %s", this, shown).isEqualTo(sale.gross);
            assertThat(rig.available(DECOY)).as("%s", this).isZero();
            assertThat(rig.exceptions()).as("%s", this).isEmpty();
            return List.of(shown.required("status"), had);
        }

        private long earned(String seller) {
            JsonNode account = rig.node.get("/v1/accounts/" + seller).json();
            return account.required("balance").asLong() - account.required("owed").asLong()
                    + paidOut.getOrDefault(seller, 0L);
        }

        private boolean isReady(Step step) {
            return switch (step.needs) {
                case NOTHING -> true;
                case PAYMENT -> !payment.isEmpty();
                case LABEL -> labelled;
            };
        }

        /** Returns all that has been paid out. */
        private long payOut() {
            for (String seller : sellers) {
                var answer = rig.node.keyed("/v1/transfers", seller + "-payout-" + told.size(),
                        "{'from':'" + seller + "','to':'funding:USD','amount':" + AMOUNT
                                + ",'currency':'USD','up_to':true}");
                assertThat(answer.status()).isIn(201, 402);
                if (answer.status() == 201) paidOut.merge(seller, answer.json().required("amount").asLong(), Long::sum);
            }
            return paidOut.values().stream().mapToLong(Long::longValue).sum();
        }

        @Override
        public String toString() {
            return key + " after " + told;
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 40", "true, 8"})
    void everyOrderEndsAlikeAndNoPayoutTakesWhatWasNotCaptured(boolean withApi, int stories, @TempDir Path dir)
            throws IOException {
        try (var rig = new StripeRig(dir, withApi, false)) {
            rig.payByCard(DECOY, AMOUNT);
            // A failed payment is never overdue, and another charge could still collect it.
            rig.sale(DECOY, AMOUNT).cancel();
            rig.push();
            for (int seed = 0; seed < stories * FACTOR; seed++) {
                var orders = new SplittableRandom(seed).split();
                List<List<Object>> ends = new ArrayList<>();
                List<Story> tellings = new ArrayList<>();
                for (int order = 0; order < ORDERS; order++) {
                    tellings.add(new Story(rig, withApi ? ~seed : seed, "story-" + seed + "-" + order));
                    ends.add(tellings.getLast().play(orders, withApi));
                }
                assertThat(ends).as("%s", tellings).containsOnly(ends.getFirst());
            }
        }
    }
}
