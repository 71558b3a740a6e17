package org.payledger.server.stripe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.Refund;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.server.http.Json;
import tools.jackson.databind.JsonNode;

/** One telling of a seed's card sale, with accounts and keys of its own. */
final class CardStory {
    static final long UNIT = 1000;
    static final long AMOUNT = 6 * UNIT;
    static final String DECOY = "decoy";
    private static final String OWN = "payledger_refund";

    /** What may complicate a story. */
    enum Twist {
        /** Charges that were declined, bounced or released come before the one that counts. */
        EARLIER_CHARGES,
        /** A refund has the amount that was not captured. */
        LOOKALIKES,
        /** A refund's label is added late, mistyped or another's at first. */
        EDITED_LABELS,
        /** A refund is pending at first. */
        SLOW_REFUNDS,
        /** A refund is made in the second of the event before it. */
        SHARED_SECONDS,
        /** A refund that failed is made again. */
        SECOND_TRIES,
        /** A refund is recorded under Stripe's id as well as its label. */
        BOTH_IDS,
        /** A refund is recorded with no id. */
        NO_IDS,
        /** The release gets a label, and may be recorded under it. */
        LABELLED_RELEASES,
        /** The payment is made among its events. */
        LATE_PAYMENTS,
        /** The charge has no label, or a mistyped one, until its last event. */
        LATE_LABELS,
        /** Events name the API requests that caused them. */
        REQUEST_IDS,
        /** A charge lists its refunds, as in API versions before 2022-11-15. */
        LISTED_REFUNDS,
        /** Events are thin, so each shows how its object ends. They need the API. */
        THIN_EVENTS
    }

    /** With just these, every sale has a release, and every refund has its amount. */
    static final Set<Twist> CONFUSING = Set.of(Twist.SHARED_SECONDS, Twist.SLOW_REFUNDS, Twist.EDITED_LABELS,
            Twist.LABELLED_RELEASES, Twist.BOTH_IDS);

    private record Step(String name, BooleanSupplier isReady, Runnable action) {}

    private final StripeRig rig;
    private final RandomGenerator random;
    private final Set<Twist> twists;
    private final String key;
    private final List<String> sellers;
    private final List<Map<String, String>> names = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<String> told = new ArrayList<>();
    private final List<Refund> refunds = new ArrayList<>();
    /** The ids of the refunds of which an event has come. */
    private final Set<String> announced = new HashSet<>();
    private final Map<String, Long> paidOut = new HashMap<>();
    private final Sale sale;
    private String payment = "";
    private boolean sold;
    private boolean thin;
    private boolean hasRelease;
    private long releasedAt;
    /** The charges of which no event has named the sale. */
    private final Set<String> unplaced = new HashSet<>();
    /** The largest total that an event or the answer to a look-up has given, which is all that the ledger can know. */
    private final AtomicLong captured = new AtomicLong();

    CardStory(StripeRig rig, long seed, String key, Set<Twist> twists) {
        this.rig = rig;
        this.key = key;
        this.twists = twists;
        random = new SplittableRandom(seed);
        sellers = random.nextBoolean() ? List.of(key) : List.of(key, key + "-b");
        sellers.forEach(id -> rig.node.post("/v1/accounts", "{'id':'" + id + "','kind':'merchant','currency':'USD'}"));
        sell();
        boolean labelledLate = has(Twist.LATE_LABELS) && random.nextBoolean();
        Map<String, String> mistyped = Map.of("payledger_payment", "pay_" + key);
        sale = new Sale(rig.account, AMOUNT, "usd",
                labelledLate ? random.nextBoolean() ? Map.of() : mistyped : anyName());
        rig.account.namesRequests = has(Twist.REQUEST_IDS);
        sale.listsRefunds = has(Twist.LISTED_REFUNDS);
        if (!labelledLate && has(Twist.EARLIER_CHARGES)) fail();
        collect();
        for (int number = random.nextInt(twists.isEmpty() ? 3 : 4); number > 0 && sale.gross > 0; number--)
            adjust(number);
        if (labelledLate || random.nextInt(3) == 0) sale.relabel(anyName());
        rig.account.take().forEach(event -> add(event, () -> true));
        boolean strays = random.nextInt(4) == 0 && sale.intent.getAmountReceived() > 0;
        if (!strays) return;
        Map<String, String> own = sale.charge.getMetadata();
        sale.relabel(Map.of("payledger_key", DECOY)).relabel(own);
        rig.account.take().forEach(event -> add(event, this::isPlaced));
    }

    private boolean has(Twist twist) {
        return twists.contains(twist) && random.nextBoolean();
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
            Runnable pay = () -> {
                payment = rig.node
                        .keyed("/v1/payments", key, card + (sellers.size() == 1 ? merchant : "") + terms + "}")
                        .text("id");
                sold = true;
            };
            if (has(Twist.LATE_PAYMENTS)) {
                steps.add(new Step("payment", () -> true, pay));
                return;
            }
            pay.run();
            names.add(Map.of("payledger_payment", payment));
            return;
        }
        String hold = rig.node.keyed("/v1/holds", key, card + merchant + "'expires_in':31000000}").text("id");
        sold = true;
        names.add(Map.of("payledger_payment", hold));
        Runnable capture = () -> payment = rig.node
                .keyed("/v1/holds/" + hold + "/capture", key + "-c", "{'amount':" + AMOUNT + "," + terms + "}")
                .text("id");
        if (random.nextInt(3) > 0) {
            steps.add(new Step("capture", () -> true, capture));
            return;
        }
        capture.run();
        names.addAll(List.of(Map.of("payledger_payment", payment), Map.of("payledger_key", key + "-c")));
    }

    private void fail() {
        switch (random.nextInt(3)) {
            case 0 -> sale.decline();
            case 1 -> sale.submitDebit().bounce();
            default -> sale.authorize().release(Map.of());
        }
    }

    private void collect() {
        boolean confusing = twists.equals(CONFUSING);
        long part = confusing ? AMOUNT - UNIT : UNIT * random.nextLong(3, 6);
        switch (!confusing && (twists.isEmpty() || random.nextBoolean()) ? random.nextInt(8) : 4) {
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
                Refund release = sale.authorize().captureWithOldSdk(part).lastRefund;
                hasRelease = true;
                releasedAt = release.getCreated();
                if (has(Twist.LABELLED_RELEASES)) label(release);
                if (random.nextBoolean()) record(idOf(release), AMOUNT - part, "");
            }
            case 6 -> sale.authorize().captureSome(UNIT).capture(part - UNIT);
            default -> sale.pay();
        }
    }

    private void label(Refund release) {
        if (random.nextBoolean()) sale.label(release, "rest");
        else
            release.setMetadata(anyName());
        if (random.nextBoolean()) sale.finish(release, true);
    }

    private void adjust(int number) {
        if (random.nextInt(3) == 0) {
            boolean won = random.nextBoolean();
            sale.close(sale.withdraw(sale.inquire(UNIT), "needs_response"), won ? "won" : "lost", won ? UNIT : 0);
            return;
        }
        long rest = AMOUNT - sale.intent.getAmountReceived();
        long amount = has(Twist.LOOKALIKES) && rest > 0 && rest <= sale.gross && sellers.size() == 1 ? rest : UNIT;
        Map<String, String> labels = new HashMap<>(random.nextBoolean() ? anyName() : Map.of());
        if (random.nextBoolean()) labels.put(OWN, "r" + number);
        Refund refund = refund(amount, labels);
        if (random.nextBoolean()) {
            String merchant = ",'merchant':'" + sellers.get(random.nextInt(sellers.size())) + "'";
            if (!labels.containsKey(OWN) && has(Twist.NO_IDS)) record("", amount, "");
            else
                record(idOf(refund), amount, merchant);
            if (labels.containsKey(OWN) && has(Twist.BOTH_IDS)) record(refund.getId(), amount, merchant);
        }
        if (random.nextInt(4) > 0) return;
        sale.finish(refund, false);
        if (has(Twist.SECOND_TRIES)) refund(amount, labels);
    }

    private Refund refund(long amount, Map<String, String> labels) {
        Map<String, String> first = new HashMap<>(labels);
        if (has(Twist.EDITED_LABELS)) {
            first.put(OWN, List.of("", "", "typo", "r1", "r2").get(random.nextInt(5)));
            first.remove(OWN, "");
            // A label that is only removed may still count.
            if (!labels.containsKey(OWN)) first.replace(OWN, "typo");
        }
        boolean slow = has(Twist.SLOW_REFUNDS);
        if (!rig.account.namesRequests && has(Twist.SHARED_SECONDS)) rig.account.second--;
        Refund refund = sale.refund(amount, slow ? "pending" : "succeeded", first);
        if (!first.equals(labels)) sale.label(refund, labels.getOrDefault(OWN, ""));
        if (slow) sale.finish(refund, true);
        refunds.add(refund);
        return refund;
    }

    private static String idOf(Refund refund) {
        String label = refund.getMetadata().getOrDefault(OWN, "");
        return label.isEmpty() ? refund.getId() : label;
    }

    private void record(String refund, long amount, String more) {
        String request = key + "-refund-" + steps.size();
        UnaryOperator<String> ask = attempt -> rig.node.keyed("/v1/refunds", request + attempt,
                "{'payment':'" + payment + (refund.isEmpty() ? "" : "','refund':'" + refund) + "','amount':" + amount
                        + ",'allow_owed':true" + more + "}")
                .json().path("code").asString("accepted");
        steps.add(new Step("request " + refund + " for " + amount + more, () -> !payment.isEmpty(), () -> {
            // A recorded release takes room until its event comes, so a true refund may need a second try.
            untilDecided(() -> ask.apply("-1"), answer -> {
                if (answer.equals("refund_exceeds_payment") || (!twists.isEmpty() && answer.equals("refund_exists")))
                    steps.add(new Step("second try", () -> true, () -> untilDecided(() -> ask.apply("-2"), _ -> {})));
            });
        }));
    }

    /** After a 503, sends the same request once more when all else has happened. */
    private void untilDecided(Supplier<String> request, Consumer<String> then) {
        told.add(request.get());
        if (!told.getLast().equals("unavailable")) {
            then.accept(told.getLast());
            return;
        }
        assertThat(hasRelease).as("only a release puts a request off: %s", this).isTrue();
        steps.add(new Step("retry", () -> true, () -> {
            told.add(request.get());
            if (rig.withApi) assertThat(told.getLast()).as("%s", this).isNotEqualTo("unavailable");
            then.accept(told.getLast());
        }));
    }

    private Map<String, String> anyName() {
        return names.get(random.nextInt(names.size()));
    }

    private void add(Event event, BooleanSupplier isReady) {
        JsonNode object = StripeApi.parse(event.toJson().getBytes(UTF_8)).at("/data/object");
        String id = object.path("id").asString();
        JsonNode labels = object.path("metadata");
        boolean namesSale = names.stream().anyMatch(name -> Json.mapper().valueToTree(name).equals(labels));
        if (namesSale && id.startsWith("ch_")) unplaced.add(id);
        var step = new Step(
                event.getType() + " " + id + " at " + event.getCreated() % 100 + " for " + object.path("amount")
                        + " less " + object.path("amount_refunded").asLong(0) + " " + labels,
                isReady, () -> {
                    assertThat(thin
                            ? rig.thin(event.getType(), id, Instant.ofEpochSecond(event.getCreated()))
                            : rig.send(event.toJson())).as("%s", this).startsWith("20");
                    // An authorisation leaves nothing under a key, so a payment that comes later cannot be found once that has expired.
                    boolean isAuthorisation = event.getType().equals("charge.succeeded")
                            && !object.path("captured").asBoolean();
                    if (namesSale && (sold || !isAuthorisation)) unplaced.remove(id);
                    announced.add(id);
                    if (!thin) noteCaptured(object);
                });
        steps.addAll(Collections.nCopies(random.nextInt(6) == 0 ? 2 : 1, step));
    }

    private void noteCaptured(JsonNode object) {
        captured.accumulateAndGet(object.path("amount_received").asLong(0), Math::max);
        if (object.path("status").asString("").equals("succeeded"))
            captured.accumulateAndGet(object.path("amount_captured").asLong(0), Math::max);
    }

    /** Adds a step that may come at any point. */
    CardStory meanwhile(String name, Runnable action) {
        steps.add(new Step(name, () -> true, action));
        return this;
    }

    /** Returns the payment's status, and what each seller has had. */
    List<Object> play(RandomGenerator order) {
        thin = has(Twist.THIN_EVENTS);
        rig.answers = query -> {
            if (!rig.withApi) return "404";
            String answer = rig.account.answer(query);
            noteCaptured(StripeApi.parse(answer.getBytes(UTF_8)));
            return answer;
        };
        if (order.nextBoolean()) steps.add(new Step("keys expire", this::isPlaced, rig::expireKeys));
        Collections.shuffle(steps, order);
        while (!steps.isEmpty()) {
            Step step = steps.stream().filter(one -> one.isReady.getAsBoolean()).findFirst().orElseThrow();
            steps.remove(step);
            told.add(step.name);
            step.action.run();
            if (!payOut()) continue;
            long most = captured.get();
            assertThat(paidOut.values().stream().mapToLong(Long::longValue).sum()).as("the payouts of %s", this)
                    .isLessThanOrEqualTo(most);
            // A request may move a refund to a seller who has been paid out, and who then owes it.
            assertThat(sellers.stream().mapToLong(this::earned).sum()).as("the payouts less debts of %s", this)
                    .isLessThanOrEqualTo(most - knownRefunds());
        }
        List<Long> had = sellers.stream().map(this::earned).toList();
        JsonNode shown = rig.node.get("/v1/payments/" + payment).json();
        if (hasRelease && !rig.withApi) return endInDoubt(had);
        assertThat(had.stream().mapToLong(Long::longValue).sum())
                .as("%s is %s with %s", this, shown, rig.exceptionKinds()).isEqualTo(sale.gross);
        assertThat(shown.required("refunds").valueStream()
                .filter(line -> line.required("status").asString().equals("succeeded"))
                .map(line -> line.required("amount").asLong())).as("the refunds of %s in %s", this, shown)
                .containsExactlyInAnyOrderElementsOf(standingRefunds().map(Refund::getAmount).toList());
        assertThat(rig.available(DECOY)).as("%s", this).isZero();
        assertThat(rig.exceptions()).as("%s", this).isEmpty();
        return List.of(shown.required("status"), had);
    }

    /** Only a look-up may tell a release from a refund. So the money is right, or else less and listed. */
    private List<Object> endInDoubt(List<Long> had) {
        List<JsonNode> listed = rig.exceptions();
        assertThat(had.stream().mapToLong(Long::longValue).sum()).as("%s with %s", this, listed)
                .isBetween(listed.isEmpty() ? sale.gross : Long.MIN_VALUE, sale.gross);
        listed.forEach(one -> rig.background
                .call(gateway -> gateway.closeCase(one.required("id").asString(), "seen")).join());
        return List.of();
    }

    private boolean isPlaced() {
        return sold && unplaced.isEmpty();
    }

    private Stream<Refund> standingRefunds() {
        return refunds.stream().filter(refund -> refund.getStatus().equals("succeeded"));
    }

    /** What the events so far show to be refunded for good, unless it is listed as waiting. One from the second of a release may still look like that. */
    private long knownRefunds() {
        String listed = rig.exceptions().toString();
        return standingRefunds()
                .filter(refund -> announced.contains(refund.getId()) && !listed.contains(refund.getId()))
                .filter(refund -> refund.getCreated() != releasedAt
                        || refund.getAmount() != AMOUNT - sale.intent.getAmountReceived())
                .mapToLong(Refund::getAmount).sum();
    }

    private long earned(String seller) {
        JsonNode account = rig.node.get("/v1/accounts/" + seller).json();
        return account.required("balance").asLong() - account.required("owed").asLong()
                + paidOut.getOrDefault(seller, 0L);
    }

    /** Returns whether any money was paid out. */
    private boolean payOut() {
        boolean paid = false;
        for (String seller : sellers) {
            var answer = rig.node.keyed("/v1/transfers", seller + "-payout-" + told.size(),
                    "{'from':'" + seller + "','to':'funding:USD','amount':" + AMOUNT
                            + ",'currency':'USD','up_to':true}");
            assertThat(answer.status()).isIn(201, 402);
            if (answer.status() == 201) paidOut.merge(seller, answer.json().required("amount").asLong(), Long::sum);
            paid |= answer.status() == 201;
        }
        return paid;
    }

    @Override
    public String toString() {
        return key + " after\n  " + String.join("\n  ", told) + "\n";
    }
}
