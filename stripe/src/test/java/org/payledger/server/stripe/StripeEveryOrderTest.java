package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import com.stripe.model.PaymentMethod;
import com.stripe.model.StripeError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.server.api.TestProcessor;

/**
 * Tells small stories of a payment of 5000 with a fee of 100, in every order of their steps. A payout is tried before each
 * commit and after each step. None may take money that an acknowledged step had shown to be gone, and all orders end alike.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StripeEveryOrderTest {
    private static final long AMOUNT = 5_000;

    private final Path dir;
    private boolean ignoreUnnamed;

    StripeEveryOrderTest(@TempDir Path dir) {
        this.dir = dir;
    }

    /** @param most the most that may be payable once it is acknowledged */
    private record Step(Runnable action, long most) {}

    /** One telling, with a merchant and keys of its own. */
    private static final class Story {
        final StripeRig rig;
        final String key;
        final Map<String, Step> steps = new LinkedHashMap<>();
        /** What follows the steps in every order. */
        Runnable last = () -> {};
        /** The merchant's money in the end, with payouts and less debts. */
        long end;
        String status = "succeeded";
        Runnable check = () -> {};

        private long paidOut;
        private int payouts;
        private boolean told;

        Story(StripeRig rig, String key) {
            this.rig = rig;
            this.key = key;
            rig.node.post("/v1/accounts", "{'id':'" + key + "','kind':'merchant','currency':'USD'}");
        }

        Sale sale(Map<String, String> label) {
            return new Sale(rig.account, AMOUNT, "usd", label);
        }

        Sale sale(boolean labelled) {
            return sale(labelled ? Map.of("payledger_key", key) : Map.of());
        }

        void step(String name, Runnable action) {
            steps.put(name, new Step(action, AMOUNT));
        }

        /** Makes a step of the latest new event of each type, and drops the others. */
        void events(long most, String... types) {
            List<Event> events = rig.account.take().reversed();
            for (String type : types) {
                Event event = events.stream().filter(one -> one.getType().equals(type)).findFirst().orElseThrow();
                steps.put(type + " " + steps.size(),
                        new Step(() -> assertThat(rig.send(event.toJson())).startsWith("20"), most));
            }
        }

        String pay(boolean keepFee) {
            return rig.node.keyed("/v1/payments", key, "{'processor':'stripe','merchant':'" + key + "','amount':"
                    + AMOUNT + ",'fee':100,'currency':'USD','keep_fee':" + keepFee + "}").text("id");
        }

        void notification(String field, String name, String charge, long captured) {
            step("notification " + steps.size(),
                    () -> assertThat(new TestProcessor(rig.node).report("{'id':'n','type':'payment.succeeded','" + field
                            + "':'" + name + "','charge':'" + charge + "','amount_captured':" + captured + "}"))
                            .isIn(200, 202, 404));
        }

        /** The payment and its notification, which names it by key. */
        void byKey(Sale sale, boolean keepFee) {
            step("payment", () -> pay(keepFee));
            notification("payment_key", key, sale.charge.getId(), AMOUNT);
        }

        /** Returns the sum so far. */
        private synchronized long payOut() {
            // A payout that could take nothing would only keep a refund from the rights that it has borrowed.
            if (told || rig.background.call(gateway -> gateway.account(key)).join().orElseThrow().available()
                    .signum() <= 0) {
                return paidOut;
            }
            var payout = new Operation.Transfer(key, "funding:USD", AMOUNT, "USD", Metadata.NONE, IfShort.MOVE_LESS);
            String name = key + "-out-" + payouts++;
            if (rig.background.call(gateway -> gateway.submit(name, payout))
                    .join() instanceof Outcome.Applied<Recorded>(Recorded made, _)) {
                paidOut += made.entries().getLast().amount();
            }
            return paidOut;
        }

        void tell(String order) {
            List<String> names = order.chars().map(digit -> digit - '0').mapToObj(List.copyOf(steps.keySet())::get)
                    .toList();
            long most = AMOUNT;
            long paid = 0;
            for (String name : names) {
                Step step = Objects.requireNonNull(steps.get(name));
                long before = paid;
                rig.ledger.beforeEachWrite(this::payOut);
                step.action.run();
                rig.judgeClaims();
                rig.ledger.beforeEachWrite(null);
                paid = payOut();
                // A step frees no money that it takes back itself, either.
                most = Math.min(most, step.most);
                assertThat(paid).as("the payouts after %s of %s", name, names)
                        .isLessThanOrEqualTo(Math.max(before, most));
            }
            synchronized (this) {
                told = true;
            }
            last.run();
            var account = rig.node.get("/v1/accounts/" + key).json();
            long has = payOut() + account.required("balance").asLong() - account.required("owed").asLong();
            assertThat(rig.node.get("/v1/payments?key=" + key).text("status") + " " + has).as("the end of %s", names)
                    .isEqualTo(status + " " + end);
            check.run();
        }
    }

    private void inEveryOrder(Consumer<Story> plot) throws IOException {
        try (var rig = new StripeRig(dir, true, ignoreUnnamed)) {
            var sample = new Story(rig, "sample");
            plot.accept(sample);
            int told = 0;
            for (String order : Orders.of("0123456789".substring(0, sample.steps.size())).toList()) {
                var story = new Story(rig, "story-" + told++);
                plot.accept(story);
                story.tell(order);
            }
        }
    }

    private static void nothingIsListed(Story story) {
        story.check = () -> assertThat(story.rig.exceptions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, refund.created", "true, refund.created", "false, charge.refunded", "true, charge.refunded"})
    void aRefundThatTakesAKeptFee(boolean labelled, String type) throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(labelled).pay();
            story.events(AMOUNT, "charge.succeeded");
            sale.refund(AMOUNT);
            story.events(0, type);
            story.byKey(sale, true);
            story.end = -100;
            nothingIsListed(story);
        });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void aDisputeAndARefund(boolean labelled, boolean connected) throws IOException {
        ignoreUnnamed = true;
        inEveryOrder(story -> {
            story.rig.account.connected = connected ? "acct_seller" : null;
            Sale sale = story.sale(labelled).pay();
            sale.withdraw(sale.inquire(2_000), "needs_response");
            story.events(2_940, "charge.dispute.funds_withdrawn");
            sale.refund(2_000);
            story.events(2_940, "refund.created");
            story.byKey(sale, false);
            story.end = 980;
            nothingIsListed(story);
        });
    }

    @Test
    void moreRefundsThanAFileCarries() throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(false).pay();
            for (int i = 0; i < 20; i++)
                sale.refund(250);
            story.events(0, "charge.refunded");
            story.notification("payment", story.pay(false), sale.charge.getId(), AMOUNT);
            nothingIsListed(story);
        });
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void aDebitThatBounces(boolean labelled, boolean ignoresUnnamed) throws IOException {
        ignoreUnnamed = ignoresUnnamed;
        inEveryOrder(story -> {
            Sale sale = story.sale(labelled).submitDebit().succeed();
            story.events(AMOUNT, "charge.succeeded");
            sale.bounce();
            story.events(0, "charge.failed");
            story.byKey(sale, false);
            story.status = "failed";
            nothingIsListed(story);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundOfADebitThatOnlyTheNotificationSaysHasSucceeded(boolean labelled) throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(labelled).submitDebit();
            story.events(AMOUNT, "charge.pending");
            sale.refund(2_000);
            story.events(2_940, "refund.created");
            story.byKey(sale, false);
            story.end = 2_940;
            nothingIsListed(story);
        });
    }

    @Test
    void aLargerCaptureThanWasNotified() throws IOException {
        ignoreUnnamed = true;
        inEveryOrder(story -> {
            Sale sale = story.sale(false).authorize().captureSome(2_000).capture(3_000);
            story.events(AMOUNT, "charge.captured");
            story.step("payment", () -> story.pay(false));
            story.notification("payment_key", story.key, sale.charge.getId(), 2_000);
            story.end = 4_900;
            nothingIsListed(story);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNotificationAlsoNamesAKeyThatMakesNoPayment(boolean refused) throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(false).pay();
            sale.refund(2_000);
            story.events(2_940, "refund.created");
            String wrong = story.key + "-wrong";
            story.notification("payment_key", wrong, sale.charge.getId(), AMOUNT);
            if (refused) {
                story.step("refusal", () -> story.rig.node.keyed("/v1/payments", wrong,
                        "{'processor':'stripe','merchant':'nobody','amount':5000,'fee':0,'currency':'USD'}"));
            }
            story.byKey(sale, false);
            story.end = 2_940;
        });
    }

    @Test
    void aNotificationAlsoNamesAHoldThatIsVoided() throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(false).pay();
            sale.refund(2_000);
            story.events(2_940, "refund.created");
            String hold = story.rig.hold(story.key + "-hold", AMOUNT);
            story.notification("payment", hold, sale.charge.getId(), AMOUNT);
            story.step("void", () -> story.rig.node.keyed("/v1/holds/" + hold + "/void", story.key + "-void", "{}"));
            story.byKey(sale, false);
            story.end = 2_940;
        });
    }

    @Test
    void aSecondChargeIsRefundedAndTheFirstBounces() throws IOException {
        inEveryOrder(story -> {
            String payment = story.pay(false);
            Sale first = story.sale(false).submitDebit().succeed();
            story.notification("payment", payment, first.charge.getId(), AMOUNT);
            first.bounce();
            story.events(AMOUNT, "charge.failed");
            Sale second = story.sale(false).pay();
            story.notification("payment", payment, second.charge.getId(), AMOUNT);
            second.refund(2_000);
            story.events(AMOUNT, "refund.created");
            story.end = 2_940;
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldIsCapturedAmongTheEvents(boolean labelled) throws IOException {
        inEveryOrder(story -> {
            String hold = story.rig.node.keyed("/v1/holds", story.key + "-hold", "{'processor':'stripe','merchant':'"
                    + story.key + "','amount':5000,'currency':'USD'}").text("id");
            Sale sale = story.sale(labelled ? Map.of("payledger_payment", hold) : Map.of()).authorize().capture(AMOUNT);
            story.events(AMOUNT, "charge.captured");
            sale.refund(AMOUNT);
            story.events(0, "refund.created");
            story.notification("payment", hold, sale.charge.getId(), AMOUNT);
            story.step("capture", () -> story.rig.node.keyed("/v1/holds/" + hold + "/capture", story.key,
                    "{'amount':5000,'fee':100,'keep_fee':true}"));
            story.end = -100;
            nothingIsListed(story);
        });
    }

    @ParameterizedTest
    @CsvSource({"'', ''", "payledger_key, -wrong", "payledger_payment, -typo"})
    void aLabelIsAddedOrCorrected(String field, String suffix) throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(field.isEmpty() ? Map.of() : Map.of(field, story.key + suffix)).pay();
            story.events(AMOUNT, "charge.succeeded");
            sale.refund(2_000);
            story.events(2_940, "refund.created");
            sale.relabel(Map.of("payledger_key", story.key));
            story.events(AMOUNT, "charge.updated");
            story.byKey(sale, false);
            story.end = 2_940;
        });
    }

    @Test
    void aPartialCaptureHasAReleaseAndARefund() throws IOException {
        inEveryOrder(story -> {
            Sale sale = story.sale(false).authorize().captureWithOldSdk(3_000);
            story.events(2_940, "charge.captured", "refund.created");
            sale.refund(1_000);
            story.events(1_960, "refund.created");
            story.step("payment", () -> story.pay(false));
            story.notification("payment_key", story.key, sale.charge.getId(), 3_000);
            story.end = 1_960;
            nothingIsListed(story);
        });
    }

    @Test
    void theReleaseIsRecordedAsARefund() throws IOException {
        inEveryOrder(story -> {
            String payment = story.pay(false);
            Sale sale = story.sale(false).authorize().captureWithOldSdk(3_000);
            story.events(2_940, "charge.captured", "refund.created");
            story.step("request", () -> story.rig.node.keyed("/v1/refunds", story.key + "-refund", "{'payment':'"
                    + payment + "','amount':2000,'refund':'" + sale.lastRefund.getId() + "','allow_owed':true}"));
            story.notification("payment", payment, sale.charge.getId(), 3_000);
            story.end = 2_940;
            nothingIsListed(story);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConnectedAccountsDebitBounces(boolean labelled) throws IOException {
        inEveryOrder(story -> {
            story.rig.account.connected = "acct_seller";
            Sale sale = story.sale(labelled).submitDebit().succeed();
            story.events(AMOUNT, "charge.succeeded");
            sale.bounce();
            story.events(0, "charge.failed");
            story.byKey(sale, false);
            story.status = "failed";
        });
    }

    /** The story's own key is the wrong one, and its payment is made last. */
    @ParameterizedTest
    @CsvSource({"false, payment_failed", "true, payment_failed", "false, canceled"})
    void aDebitIsRelabelledAndBounces(boolean beforeItBounces, String intentsEnd) throws IOException {
        inEveryOrder(story -> {
            String right = story.key + "-right";
            Map<String, String> label = Map.of("payledger_key", right);
            story.rig.payByCard(right, AMOUNT);
            Sale sale = story.sale(true).submitDebit();
            story.events(0, "charge.pending");
            if (beforeItBounces) sale.relabel(label);
            var error = new StripeError();
            error.setCharge(sale.charge.getId());
            error.setPaymentMethod(new PaymentMethod());
            error.getPaymentMethod().setType("us_bank_account");
            sale.intent.setLastPaymentError(error);
            sale.bounce().cancel();
            if (!beforeItBounces) sale.relabel(label);
            story.events(0, "charge.failed", "payment_intent." + intentsEnd, "charge.updated");
            story.last = () -> story.pay(false);
            story.status = "pending";
            story.end = 4_900;
            story.check = () -> assertThat(story.rig.state(right)).isEqualTo("failed 0");
        });
    }
}
