package org.payledger.server.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.api.TestProcessor;

/**
 * Two sales are said to have one charge of 5000, of which 500 was refunded. It confirms one of them, in every order of these steps.
 *
 * <ul>
 * <li>A and B make the payments of the keys a and b. H places a hold under a instead, and C captures it or V voids it.
 * <li>a and b are notifications that give the charge to those keys, and n is one of another refund under b.
 * <li>S is the event of the charge's success, and R that of its refund.
 * </ul>
 */
class StripeClaimsTest extends StripeScript {
    private int stories;

    StripeClaimsTest(@TempDir Path dir) throws IOException {
        super(dir);
    }

    private final class Story {
        final String a = "a-" + stories + "-";
        final String b = "b-" + stories++ + "-";
        final Sale sale;
        final Map<Character, Event> events = new HashMap<>();
        String hold = "";

        Story(boolean isLabelled) {
            List.of(a, b).forEach(
                    key -> rig.node.keyed("/v1/accounts", key,
                            "{'id':'" + key + "','kind':'merchant','currency':'USD'}"));
            sale = new Sale(rig.account, 5_000, "usd", isLabelled ? Map.of("payledger_key", a) : Map.of()).pay();
            keep('S', "charge.succeeded");
            sale.refund(500);
            keep('R', "refund.created");
        }

        private void keep(char step, String type) {
            events.put(step,
                    rig.account.take().stream().filter(one -> one.getType().equals(type)).findAny().orElseThrow());
        }

        Event event(char step) {
            return Objects.requireNonNull(events.get(step));
        }

        void run(String steps) {
            for (int at = 0; at < steps.length(); at++) {
                char step = steps.charAt(at);
                switch (step) {
                    case 'A' -> rig.payByCard(a, 5_000);
                    case 'B' -> rig.payByCard(b, 5_000);
                    case 'H' -> hold = rig.hold(a, 5_000);
                    case 'C' -> rig.capture(hold, "capture-" + a, 5_000);
                    case 'V' -> rig.node.keyed("/v1/holds/" + hold + "/void", "void-" + a, "{}");
                    case 'a' -> notifyKey(a);
                    case 'b' -> notifyKey(b);
                    case 'n' -> notify(b, "'type':'refund.succeeded','refund':'own','amount':700");
                    case 'j' -> rig.judgeClaims();
                    default -> assertThat(rig.send(event(step).toJson())).startsWith("20");
                }
            }
        }

        private void notifyKey(String key) {
            notify(key, "'type':'payment.succeeded'");
        }

        private void notify(String key, String fact) {
            assertThat(new TestProcessor(rig.node).report("{'id':'n'," + fact + ",'payment_key':'" + key
                    + "','charge':'" + sale.charge.getId() + "','amount_captured':5000}")).isIn(200, 202, 404);
        }

        List<Long> available() {
            return List.of(rig.available(a), rig.available(b));
        }

        /** Closes them too, so that the list stays short. */
        List<String> takeExceptionKinds() {
            List<String> kinds = rig.exceptionKinds();
            kinds.forEach(_ -> closeFirstException());
            return kinds;
        }
    }

    private static Stream<String> orders(String steps) {
        return Orders.of(steps).filter(order -> !order.matches(".*[CV].*H.*"));
    }

    @ParameterizedTest
    @CsvSource({"'', true, ABSRb", "acct_listed, true, ABSRb", "'', false, ABRab", "acct_seller, false, ABRab",
            "'', true, HCBSb", "acct_listed, true, HCBSb", "'', false, HCBab", "'', true, ABSab",
            "acct_seller, true, ABSRb", "acct_seller, true, HCBSb", "acct_seller, true, ABSab"})
    void itConfirmsOneOfThemAndListsTheOther(String account, boolean isLabelled, String steps) {
        rig.account.connected = account.isEmpty() ? null : account;
        orders(steps).forEach(order -> {
            var story = new Story(isLabelled);
            for (int at = 0; at < order.length(); at++) {
                char step = order.charAt(at);
                // In every other story, the janitor comes only at the end.
                story.run(step + (stories % 2 == 0 ? "j" : ""));
                assertThat(story.available()).as("after %s of %s", step, order).contains(0L);
            }
            assertThat(rig.judgeClaims()).as(order).isZero();
            assertThat(story.available()).as(order).containsExactlyInAnyOrder(0L,
                    steps.contains("R") ? 4_500L : 5_000L);
            assertThat(story.takeExceptionKinds()).as(order).contains("contradiction");
        });
    }

    @ParameterizedTest
    @CsvSource({"true, BSRb", "false, BRab", "true, HVBRb", "false, HVBab", "true, BSRab"})
    void aNameThatMakesNoPaymentKeepsItFromNobody(boolean isLabelled, String steps) {
        orders(steps).forEach(order -> {
            var story = new Story(isLabelled);
            story.run(order.replace("", "j"));
            assertThat(story.available()).as(order).containsExactly(0L, steps.contains("R") ? 4_500L : 5_000L);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "acct_listed"})
    void aNodeThatIsPausedWithTheEventConfirmsNoSecondPayment(String account) {
        rig.account.connected = account.isEmpty() ? null : account;
        orders("ABb").forEach(order -> IntStream.rangeClosed(0, 2).forEach(first -> {
            boolean paused = true;
            for (int calls = 0; paused; calls++) {
                var story = new Story(true);
                story.run(order.substring(0, first));
                paused = rig.sendPausing(story.event('S'), calls, () -> story.run(order.substring(first) + "j"));
                story.run("SRj");
                assertThat(story.available()).as("%s from %s, after %s calls", order, first, calls)
                        .containsExactlyInAnyOrder(0L, 4_500L);
            }
        }));
    }

    @ParameterizedTest
    @CsvSource({"false, aB, Aj", "false, aB, RAj", "true, aB, SAj", "true, SB, Aj", "true, SB, Aaj", "true, B, SAj",
            "true, '', BSAj", "false, AB, a"})
    void norDoesOneThatIsPausedWithTheNotification(boolean isLabelled, String before, String meanwhile) {
        for (String account : new String[]{null, StripeRig.LISTED_ACCOUNT}) {
            rig.account.connected = account;
            boolean paused = true;
            for (int calls = 0; paused; calls++) {
                var story = new Story(isLabelled);
                story.run(before);
                paused = rig.notifyPausing(story.b, story.sale, calls, () -> story.run(meanwhile));
                story.run("jRj");
                assertThat(story.available()).as("%s, after %s calls", account, calls).containsExactlyInAnyOrder(0L,
                        4_500L);
            }
        }
    }

    /** Only your own notification tells of a refund, under the second name. */
    @Test
    void aClaimMayBeARefund() {
        orders("SBnb").forEach(order -> {
            var story = new Story(true);
            story.run(order.replace("", "j"));
            assertThat(story.available()).as(order).containsExactly(0L, 4_300L);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aCopyOfAPausedNotificationFreesNothingThatIsGone(boolean isLabelled, boolean bounces) throws IOException {
        restart(false, false);
        boolean paused = true;
        for (int calls = 0; paused; calls++) {
            String key = "shop-" + calls;
            Sale sale = new Sale(rig.account, 5_000, "usd",
                    isLabelled ? Map.of("payledger_key", "typo-" + calls) : Map.of()).submitDebit().succeed();
            if (bounces) sale.bounce();
            else
                sale.refund(5_000);
            pushAllBut("refund.created");
            rig.payByCard(key, 5_000);
            paused = rig.notifyPausing(key, sale, calls, () -> {
                report("'type':'payment.succeeded'", key, sale);
                assertThat(rig.available(key)).as(key).isZero();
            });
        }
    }

    private int report(String fact, String key, Sale sale) {
        return new TestProcessor(rig.node).report("{'id':'n'," + fact + ",'payment_key':'" + key + "','charge':'"
                + sale.charge.getId() + "','amount_captured':5000}");
    }

    /** The label and the notification n give the two keys of one sale, and no janitor runs. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', value = {
            "'type':'refund.succeeded','refund':'r','amount':700|4300",
            "'type':'dispute.opened','dispute':'d','amount':700|4300", "'type':'payment.failed'|0"})
    void aCaptureFreesNothingThatEitherKeyWasToldIsGone(String fact, long left) {
        Orders.of("SHnp").forEach(order -> Stream.of(false, true).forEach(labelsCapture -> {
            var story = new Story(false);
            String notified = labelsCapture ? story.a : "capture-" + story.a;
            Sale sale = rig.sale(labelsCapture ? "capture-" + story.a : story.a, 5_000).pay();
            List<Event> events = rig.account.take();
            order.chars().forEach(step -> {
                switch (step) {
                    case 'S' -> rig.send(events);
                    case 'H' -> story.run("H");
                    default -> report(step == 'n' ? fact : "'type':'payment.succeeded'", notified, sale);
                }
            });
            story.run("C");
            assertThat(rig.available(story.a)).as("%s, %s", order, labelsCapture).isEqualTo(left);
        }));
    }

    @Test
    void aRefusedNotificationIsNotCalledAppliedAndItsRefundIsListed() {
        var story = new Story(true);
        story.run("ABS");
        assertThat(report("'type':'payment.succeeded'", story.b, story.sale)).isEqualTo(404);
        assertThat(report("'type':'refund.succeeded','refund':'r','amount':4321", story.b, story.sale)).isEqualTo(404);
        assertThat(rig.exceptions()).hasSize(2).asString().contains("for 4321");
    }

    @Test
    void aLabelledChargeConfirmsOnePaymentWhateverItsProcessorIsCalled() {
        var story = new Story(true);
        List.of(story.b, story.a).forEach(key -> rig.node.keyed("/v1/payments", key,
                "{'processor':'card','merchant':'" + key + "','amount':5000,'fee':0,'currency':'USD'}"));
        story.run("bSR");
        assertThat(story.available()).containsExactly(0L, 4_500L);
    }

    @Test
    void theJanitorJudgesAClaim() throws InterruptedException {
        var story = new Story(true);
        story.run("SRbB");
        assertThat(story.available()).containsExactly(0L, 0L);
        rig.tendUntil(() -> rig.openClaims(0).isEmpty() && rig.openClaims(1).isEmpty());
        assertThat(story.available()).containsExactly(0L, 4_500L);
    }

    @ParameterizedTest
    @CsvSource({"false, aA, Bb", "true, aSA, Bb", "true, SaA, Bb", "true, aA, SBb", "true, aHSC, Bb"})
    void aChargeStaysWithItsPaymentAfterThatKeyHasExpired(boolean isLabelled, String before, String after) {
        var story = new Story(isLabelled);
        story.run(before + "j");
        rig.expireKeys();
        story.run("R" + after);
        assertThat(story.available()).containsExactly(4_500L, 0L);
        assertThat(rig.exceptionKinds()).containsExactly("contradiction");
    }

    @Test
    void soItDoesIfItsFirstEventComesOnlyThen() {
        var story = new Story(false);
        story.run("aA");
        rig.expireKeys();
        story.sale.relabel(Map.of("payledger_payment", rig.payByCard(story.b, 5_000)));
        rig.push();
        assertThat(story.available()).containsExactly(4_500L, 0L);
    }

    @Test
    void anotherProcessorsPaymentsMayShareAChargesId() {
        var story = new Story(false);
        story.run("ab");
        List.of(story.b, story.a).forEach(key -> rig.node.keyed("/v1/payments", key,
                "{'processor':'other','merchant':'" + key + "','amount':5000,'fee':0,'currency':'USD'}"));
        story.run("j");
        assertThat(story.available()).containsExactly(5_000L, 5_000L);
        assertThat(rig.exceptions()).isEmpty();
    }
}
