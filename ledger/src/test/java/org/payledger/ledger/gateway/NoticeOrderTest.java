package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Deductions;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.tracking.PaymentView;
import org.payledger.ledger.shard.state.RuleVersion;

/** A payment's money and exceptions depend on its notices and refunds, and not on their order or repetition. */
final class NoticeOrderTest {
    private static final String UNNAMED = "ask amount";
    private static final String REVIVING = "fail charge=c; succeed charge=d";
    private static final String TWO_CHARGES = "succeed charge=c captured=1000 created=1;"
            + " succeed charge=d captured=1000 created=2";

    private record End(PaymentView view, long merchant, long disputes, List<String> exceptions) {}

    /**
     * Version 4 takes a refund with no id in any order, but forgets that it failed once its charge has. Later ones refuse
     * it after a notice that it may be.
     */
    @ParameterizedTest
    @CsvFileSource(resources = "/payment-stories.csv", delimiter = '|')
    void aStoryEndsAsItShouldInEveryOrder(String story, Facts.Status status, long merchant, long disputes,
            @Nullable String exceptions) {
        List<RuleVersion> versions = story.contains(UNNAMED) && !story.endsWith(REVIVING)
                ? List.of(RuleVersion.V0_4, RuleVersion.LATEST)
                : List.of(RuleVersion.LATEST);
        versions.forEach(version -> Story.permutations(Story.steps(story)).forEach(steps -> {
            OneShard ledger = new OneShard();
            ledger.version = version;
            Recorded payment = ledger.pay("order", Story.AMOUNT);
            playAsACaller(ledger, payment, steps);
            steps.stream().filter(step -> !step.startsWith("ask")).forEach(step -> Story.play(ledger, payment, step));
            assertThat(List.of(ledger.view(payment).totals().status(), ledger.balance("shop"),
                    ledger.balance("disputes:USD"),
                    ledger.openKinds().stream().map(Enum::name).collect(Collectors.joining(" ")))).as("%s", steps)
                    .containsExactly(status, merchant, disputes, exceptions == null ? "" : exceptions);
        }));
    }

    @Test
    void aSeparateRefundIsTakenForARequestWithNoIdUntilTheSecondNotice() {
        String first = "ask amount=300; refund id=separate amount=300";
        assertThat(after(RuleVersion.LATEST, first).balance("shop")).isEqualTo(700);
        assertThat(after(RuleVersion.LATEST, first + "; refund id=asked amount=300").balance("shop")).isEqualTo(400);
    }

    @Test
    void aPayoutAfterAPresumedRefundIsOwedBackIfThatWasASecondOne() {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, "ask amount=300; refund id=first amount=300");
        assertThat(ledger.submit(new Operation.Transfer("shop", CardScript.BANK, 700, "USD", Metadata.NONE, null)))
                .as("a payout that is right if no more comes").isInstanceOf(Outcome.Applied.class);
        Story.play(ledger, payment, "refund id=second amount=300");
        assertThat(List.of(ledger.balance("shop"), ledger.balance("owed:shop"))).containsExactly(0L, -300L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unrefund charge=c amount=300 for=a",
            "unrefund charge=c amount=300 for=a; fail charge=c; succeed charge=d"})
    void aRefundThatIsKnownToHaveFailedCannotBeAskedFor(String story) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, story);
        assertThat(LedgerScript.reason(ledger.refund(payment, "a", 300))).isEqualTo(Refusal.Reason.REFUND_EXISTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"refund id=a amount=400", "refund charge=c amount=400 for=a"})
    void aRequestTakesBackItsNoticeFromARequestWithNoId(String notice) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, "ask amount=400;" + notice);
        assertThat(ledger.balance("shop")).isEqualTo(600);
        assertThat(ledger.refund(payment, "a", 400)).isInstanceOf(Outcome.Applied.class);
        assertThat(ledger.balance("shop")).isEqualTo(200);

        Story.play(ledger, payment, "refund id=second amount=400");
        assertThat(ledger.balance("shop")).isEqualTo(200);
    }

    @Test
    void theNoticeOfARequestWithAnIdStandsInForNoOther() {
        List<String> story = Story.steps("ask amount=300; refund amount=300; ask id=x amount=300");
        Story.permutations(story).forEach(steps -> {
            OneShard ledger = new OneShard();
            Recorded payment = ledger.pay("order", Story.AMOUNT);
            playAsACaller(ledger, payment, steps);
            assertThat(ledger.balance("shop")).as("%s", steps).isEqualTo(400);
            Story.play(ledger, payment, "refund amount=300");
            assertThat(List.of(ledger.view(payment).totals().status(), ledger.balance("shop"), ledger.open()))
                    .as("%s", steps).containsExactly(Facts.Status.SUCCEEDED, 400L, List.of());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefundThatBoreAnothersLabelForAWhileCountsOnce(boolean askedFirst) {
        String requests = "ask id=a amount=300; ask id=b amount=500";
        Story.permutations(Story.steps("refund charge=c amount=300 for=a; refund charge=c id=y amount=500 for=a;"
                + " refund charge=c id=y amount=500 for=b")).map(steps -> String.join(";", steps)).forEach(notices -> {
                    OneShard ledger = after(RuleVersion.LATEST,
                            askedFirst ? requests + ";" + notices : notices + ";" + requests);
                    assertThat(ledger.balance("shop")).as(notices).isEqualTo(200);
                    assertThat(ledger.open()).as(notices).isEmpty();
                });
    }

    /** Any first part of the notices may come before the payment does. */
    @Property(seed = "4", tries = 1500)
    void anyOrderAndRepetitionEndsTheSame(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> steps = Stream.generate(() -> step(random)).limit(random.nextInt(1, 12)).toList();
        End first = play(steps, 0);
        if (first == null) return;
        List<String> again = new ArrayList<>(steps);
        steps.stream().filter(step -> !step.startsWith("ask") && random.nextBoolean()).forEach(again::add);
        Collections.shuffle(again, random);
        End second = play(again, random.nextInt(again.size()));
        if (second == null) return;
        assertThat(List.of(second.view.totals(), second.merchant, second.disputes, second.exceptions))
                .as("%s, then %s", steps, again)
                .containsExactly(first.view.totals(), first.merchant, first.disputes, first.exceptions);
        if (steps.stream().noneMatch(step -> step.startsWith(UNNAMED))) assertThat(second).isEqualTo(first);
    }

    @Test
    void aSecondTryThatWasPaidOutOfAFailedChargeIsListedAsSucceeded() {
        Story.permutations(Story.steps("unrefund charge=c amount=300 for=a; refund charge=c id=y amount=300 for=a;"
                + " fail charge=c; succeed charge=d")).forEach(steps -> {
                    OneShard ledger = new OneShard();
                    Recorded payment = ledger.pay("order", Story.AMOUNT);
                    Story.playAll(ledger, payment, "ask id=a amount=300;" + String.join(";", steps));
                    assertThat(ledger.view(payment).facts().parts()).as("%s", steps)
                            .containsExactly(new Fact(Fact.Type.REFUND_SUCCEEDED, "a", 300));
                    assertThat(ledger.balance("shop")).isEqualTo(1000);
                });
    }

    @Test
    void theJournalShowsThatAChargeHasBecomeTrusted() {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.play(ledger, payment, "process charge=c account=z");
        Notice trusted = new Notice.Processing(new Charge("z", "c", "USD", Story.AMOUNT, 0, 0, true));
        ledger.notify(payment, trusted);
        ledger.notify(payment, trusted);
        assertThat(ledger.await(ledger.gateway.timeline(payment.id(), null, 10)).orElseThrow().data()).hasSize(3).last()
                .extracting(last -> ((Cause.Reported) last.cause()).notice()).isEqualTo(trusted);
    }

    /** Taken for the other charge's refund, the request would leave that charge with more, and the payment would follow it. */
    @Test
    void aRequestWithNoIdThatMayBeATiedChargesRefundMustSayWhichItIs() {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment,
                "lose charge=c captured=1000 amount=100; refund charge=d captured=1000 amount=100");
        assertThat(LedgerScript.reason(ledger.refund(payment, "", 100))).isEqualTo(Refusal.Reason.REFUND_EXISTS);
        ledger.refund(payment, "own", 100);
        assertThat(ledger.balance("shop")).isEqualTo(800);
    }

    @Test
    void theJournalShowsEachNewLabelOnce() {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        ledger.refund(payment, "a", 300);
        Stream.of("a time=1", "b time=2", "b time=3", "a time=1", "a time=4")
                .forEach(label -> Story.play(ledger, payment, "refund charge=c amount=300 for=" + label));
        assertThat(ledger.await(WholeTimeline.of(ledger.gateway, payment.id())).stream().skip(2)
                .map(later -> ((Notice.Refund) ((Cause.Reported) later.cause()).notice()).request()))
                .containsExactly("a", "b", "a");
    }

    @Test
    void aClosedExcessDoesNotHideALargerOne() {
        assertThat(afterClosing("refund amount=1001", "refund amount=1001").open()).isEmpty();
        assertThat(afterClosing("refund amount=1001", "refund amount=1001; lose amount=1000").open()).singleElement()
                .asString().contains("exceed the payment by 1001");
    }

    @Test
    void aClosedExcessDoesNotHideAnEqualOneOfAnotherRefund() {
        assertThat(afterClosing("refund amount=1001", "unrefund amount=1001; refund id=y amount=1001").openKinds())
                .containsExactly(Case.Kind.EXCESS);
    }

    /** A ledger whose operator has closed every exception between two stories of one payment. */
    private static OneShard afterClosing(String before, String after) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, before);
        ledger.closeAll();
        Story.playAll(ledger, payment, after);
        return ledger;
    }

    /** The operator closes the exception before each step. */
    @ParameterizedTest
    @ValueSource(strings = {"refund charge=d amount=1000; unrefund charge=d amount=1000",
            "refund charge=c amount=1000; unrefund charge=c amount=1000",
            "open charge=c amount=1000; win charge=c amount=1000",
            "open charge=d amount=1000; win charge=d amount=1000"})
    void aClosedSecondChargeDoesNotHideWhatBecomesOfEitherCharge(String story) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, TWO_CHARGES);
        for (String step : Story.steps(story)) {
            ledger.closeAll();
            Story.play(ledger, payment, step);
            assertThat(ledger.openKinds()).as(step).containsExactly(Case.Kind.SECOND_CHARGE);
        }
        ledger.closeAll();
        Story.playAll(ledger, payment, TWO_CHARGES + ";" + story);
        assertThat(ledger.open()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"refund charge=d amount=300, 1, SECOND_CHARGE", "unrefund charge=d amount=300, 1, SECOND_CHARGE",
            "succeed charge=e created=3, 2, SECOND_CHARGE", "fail charge=d, 1, EXCESS"})
    void aSecondChargeThatVersion4ListedIsReplacedOrWithdrawn(String step, int open, Case.Kind kind) {
        OneShard ledger = new OneShard();
        ledger.version = RuleVersion.V0_4;
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, TWO_CHARGES + "; refund charge=d amount=300");
        ledger.version = RuleVersion.LATEST;
        Story.play(ledger, payment, step);
        assertThat(ledger.openKinds()).hasSize(open).allMatch(kind::equals);
    }

    @Test
    void aClosedContradictionDoesNotHideALargerAmount() {
        assertThat(afterClosing("refund amount=10; refund amount=11", "refund amount=900").openKinds())
                .containsExactly(Case.Kind.CONTRADICTION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"process charge=c", "process charge=b; fail charge=b; process charge=c",
            "process charge=c; fail charge=b"})
    void aSlowDebitIsOverdueOnlyAfterThreeWeeks(String story) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, story);
        ledger.sweepAfter(20 * LedgerScript.DAY);
        assertThat(ledger.open()).isEmpty();
        ledger.sweepAfter(2 * LedgerScript.DAY);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.PENDING_TOO_LONG);
        Story.play(ledger, payment, "succeed charge=c captured=1000");
        assertThat(ledger.open()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"fail charge=b; process charge=c, false", "process charge=c; fail charge=b, false",
            "fail charge=b; process charge=c, true", "process charge=c; fail charge=b, true"})
    void aSecondDebitIsListedOnceThoughTheFirstHadBeen(String story, boolean succeeds) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.play(ledger, payment, "process charge=b");
        ledger.sweepAfter(22 * LedgerScript.DAY);
        Story.playAll(ledger, payment, story);
        ledger.sweepAfter(22 * LedgerScript.DAY);
        assertThat(ledger.open()).singleElement().asString().contains("PENDING_TOO_LONG", "after 1 that failed");
        if (succeeds) Story.play(ledger, payment, "succeed charge=c captured=1000");
        else
            ledger.closeAll();
        assertThat(ledger.open()).isEmpty();
        Story.playAll(ledger, payment, story);
        ledger.sweepAfter(0);
        assertThat(ledger.open()).isEmpty();
    }

    /** The step with a time is that of a debit which begins on the payment's 18th day. */
    @ParameterizedTest
    @ValueSource(strings = {"process charge=c created=", "fail charge=b; process charge=c created=",
            "process charge=b; process charge=c created=; fail charge=b"})
    void aDebitsThreeWeeksCountFromItsOwnStart(String story) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        String dated = story.replace("created=", "created=" + (payment.time() + 18 * LedgerScript.DAY));
        ledger.sweepAfter(18 * LedgerScript.DAY);
        Story.playAll(ledger, payment, dated);
        for (int days : List.of(4, 16)) {
            ledger.sweepAfter(days * LedgerScript.DAY);
            assertThat(ledger.open()).isEmpty();
        }
        ledger.sweepAfter(2 * LedgerScript.DAY);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.PENDING_TOO_LONG);
        Story.play(ledger, payment, "succeed charge=c captured=1000");
        assertThat(ledger.open()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"succeed charge=c, 0", "fail charge=c, 0", "fail charge=c; process charge=d, 1"})
    void aDebitThatHasEndedWithinItsWeeksIsNotListedAndAThirdHasWeeksOfItsOwn(String story, int overdue) {
        OneShard ledger = new OneShard();
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        ledger.sweepAfter(18 * LedgerScript.DAY);
        Story.play(ledger, payment, "process charge=c created=" + (payment.time() + 18 * LedgerScript.DAY));
        ledger.sweepAfter(12 * LedgerScript.DAY);
        Story.playAll(ledger, payment, story + " created=" + (payment.time() + 30 * LedgerScript.DAY));
        ledger.sweepAfter(20 * LedgerScript.DAY);
        assertThat(ledger.open()).isEmpty();
        ledger.sweepAfter(2 * LedgerScript.DAY);
        assertThat(ledger.open()).hasSize(overdue);
    }

    @Test
    void aDebitThatIsDatedYearsAheadIsListedAllTheSame() {
        OneShard ledger = after(RuleVersion.LATEST, "process charge=c created=" + Long.MAX_VALUE);
        ledger.sweepAfter(22 * LedgerScript.DAY);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.PENDING_TOO_LONG);
    }

    @Test
    void aSecondDebitFromBeforeVersion5IsWatchedOnceItIsReportedAgain() {
        OneShard ledger = new OneShard();
        ledger.version = RuleVersion.V0_4;
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        Story.playAll(ledger, payment, "process charge=b; fail charge=b; process charge=c");
        ledger.version = RuleVersion.LATEST;
        Story.play(ledger, payment, "process charge=c");
        ledger.sweepAfter(22 * LedgerScript.DAY);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.PENDING_TOO_LONG);
    }

    @Test
    void aSecondDebitFromBeforeVersion5IsWatched() {
        OneShard ledger = after(RuleVersion.V0_4, "process charge=b; fail charge=b; process charge=c");
        ledger.version = RuleVersion.LATEST;
        ledger.sweepAfter(22 * LedgerScript.DAY);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.PENDING_TOO_LONG);
    }

    private static OneShard after(RuleVersion version, String story) {
        OneShard ledger = new OneShard();
        ledger.version = version;
        Story.playAll(ledger, ledger.pay("order", Story.AMOUNT), story);
        return ledger;
    }

    /**
     * A request with no id may be refused as existing only for a free notice of its amount. The caller then does as the
     * manual says: it looks at the payment, and sends an id of its own for each refund that is not there.
     */
    private static void playAsACaller(OneShard ledger, Recorded payment, List<String> steps) {
        Set<String> named = new HashSet<>();
        Set<String> noticed = new HashSet<>();
        List<Long> accepted = new ArrayList<>();
        List<Long> refused = new ArrayList<>();
        for (String step : steps) {
            Object outcome = Story.play(ledger, payment, step);
            long amount = Story.amount(step);
            if (!step.startsWith("ask")) {
                if (step.contains("refund")) noticed.addAll(List.of(Story.id(step), Story.label(step)));
            } else if (!step.startsWith(UNNAMED)) {
                named.add(Story.id(step));
            } else if (!(outcome instanceof Outcome.Refused<?> no)) {
                accepted.add(amount);
            } else if (no.refusal().reason() == Refusal.Reason.REFUND_EXISTS) {
                assertThat(ledger.version).as("%s", steps).isNotEqualTo(RuleVersion.V0_4);
                assertThat(refunds(ledger.view(payment), amount, id -> noticed.contains(id) && !named.contains(id)))
                        .as("free notices at the refusal in %s", steps)
                        .isGreaterThan(Collections.frequency(accepted, amount));
                refused.add(amount);
            }
        }
        for (long amount : refused) {
            accepted.add(amount);
            if (refunds(ledger.view(payment), amount, id -> !named.contains(id)) < Collections.frequency(accepted,
                    amount)) {
                assertThat(ledger.refund(payment, "own" + accepted.size(), amount)).as("%s", steps)
                        .isInstanceOf(Outcome.Applied.class);
            }
        }
    }

    private static long refunds(PaymentView view, long amount, Predicate<String> ids) {
        return view.lines().stream().map(PaymentView.Line::fact)
                .filter(fact -> fact.type().isRefund() && fact.amount() == amount && ids.test(fact.id())).count();
    }

    /** Null if a refund was refused, since a refused one is not among what happened. */
    private static @Nullable End play(List<String> steps, int mostEarly) {
        OneShard ledger = new OneShard();
        List<String> early = steps.stream().takeWhile(step -> !step.startsWith("ask")).limit(mostEarly).toList();
        early.forEach(step -> ledger
                .await(ledger.gateway.notifyByKey("order", Story.notice(step), PrerequisiteFetcher.ALWAYS)));
        Recorded payment = ledger.pay("order", Story.AMOUNT);
        for (String step : steps.subList(early.size(), steps.size())) {
            long before = ledger.balance("ann");
            if (Story.play(ledger, payment, step) instanceof Outcome.Refused) return null;
            if (step.startsWith(UNNAMED)) assertThat(ledger.balance("ann")).as("%s", steps).isGreaterThan(before);
        }
        PaymentView view = ledger.view(payment);
        PaymentTerms.Shares shares = PaymentTerms.of(payment).shares(view.totals());
        End end = new End(view, ledger.balance("shop"), ledger.balance("disputes:USD"),
                ledger.open().stream().map(listed -> listed.raised().detail()).sorted().toList());
        assertThat(List.of(end.merchant, end.disputes)).containsExactly(shares.merchants().getFirst(),
                shares.disputes());
        assertThat(view.totals().deductions()).as("the sums of what %s lists", steps).isEqualTo(Deductions.of(
                sum(view, Fact.Type.REFUND_SUCCEEDED),
                sum(view, Fact.Type.DISPUTE_LOST),
                sum(view, Fact.Type.DISPUTE_OPENED)));
        assertEndedWithTheirCharges(view, steps);
        return end;
    }

    /** The sums leave out just the refunds of failed charges, and those are listed as the processor left them. */
    private static void assertEndedWithTheirCharges(PaymentView view, List<String> steps) {
        Set<String> failed = steps.stream().filter(step -> step.startsWith("fail") && !step.contains("account="))
                .map(Story::charge).filter(charge -> !charge.isEmpty()).collect(Collectors.toSet());
        List<String> tries = steps.stream()
                .filter(step -> step.contains("refund") && failed.contains(Story.charge(step))).toList();
        Map<String, Fact.Type> ended = view.lines().stream().filter(line -> line.ended() != null)
                .collect(Collectors.toMap(line -> line.fact().id(), line -> line.fact().type()));
        assertThat(ended.keySet()).as("%s", steps)
                .isSubsetOf(tries.stream().flatMap(step -> Stream.of(Story.id(step), Story.label(step))).toList());
        tries.stream().collect(Collectors.groupingBy(Story::id)).forEach((id, notices) -> {
            if (notices.stream().anyMatch(step -> !Story.label(step).isEmpty())) return;
            assertThat(ended).as("%s", steps).containsEntry(id,
                    notices.stream().anyMatch(step -> step.startsWith("unrefund"))
                            ? Fact.Type.REFUND_FAILED
                            : Fact.Type.REFUND_SUCCEEDED);
        });
    }

    private static long sum(PaymentView view, Fact.Type type) {
        return view.lines().stream().filter(line -> line.fact().type() == type && line.ended() == null)
                .mapToLong(line -> Math.max(0, line.fact().amount() - line.reinstated())).sum();
    }

    /** As at a processor, a refund or dispute belongs to one charge. A request may be tried on several. */
    private static String step(Random random) {
        String charge = pick(random, "", "", "c", "c", "c", "d", "z");
        String amount = " amount=" + pick(random, "100", "100", "100", "200", "700");
        String of = charge.isEmpty()
                ? ""
                : " charge=" + charge + " captured=" + pick(random, "0", "600", "1000", "1000") + " created="
                        + pick(random, "0", "1", "2") + (charge.equals("z") ? " account=z" : "");
        String part = of + amount + " id=" + charge + pick(random, "1", "2") + " time=" + random.nextInt(3);
        return switch (random.nextInt(8)) {
            case 0 -> "ask" + amount;
            case 1 -> "ask id=" + pick(random, "1", "c1", "for-c") + amount;
            case 2 -> pick(random, "succeed", "fail", "process") + of;
            case 3, 4, 5 ->
                pick(random, "refund", "refund", "unrefund") + part
                        + pick(random, "", " for=for-" + charge, " for=for-c");
            default -> pick(random, "open", "lose", "win") + part + " reinstated=" + pick(random, "0", "0", "50");
        };
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
