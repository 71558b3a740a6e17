package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Link;

/** The shop's home is shard 0, keys are on shard 1, and the customer is on shard 3. */
final class InvitationsTest extends LedgerScript {
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final Gateway inviter = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));
    private final String shop = merchant(0);
    private final String customer = customer(3, 1000);
    private final String key = keyOn(1);

    @BeforeEach
    void meetAClosedPart() {
        value(world.await(inviter.submit("first", payment(customer, merchant(2), 1, 0))));
    }

    @Test
    void aFirstPaymentNeedsNoJoin() {
        CompletableFuture<Runnable> join = port.hold(0, Command.Join.class::isInstance);
        value(world.await(pay(shop)));
        assertThat(join).isNotDone();
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void anOpenPartTakesAPaymentWhileItsHomeIsSilent() {
        applied(payment(customer, shop, 1, 0));
        CompletableFuture<Runnable> invitation = port.hold(0, Command.Invite.class::isInstance);
        CompletableFuture<Outcome<Recorded>> paid = pay(shop);
        world.pass(40_000);
        assertThat(invitation).isDone();
        value(paid.getNow(null));
    }

    @Test
    void aLateOpeningIsUsedIfItIsMissed() {
        CompletableFuture<Runnable> invitation = port.hold(0, Command.Invite.class::isInstance);
        CompletableFuture<Outcome<Recorded>> paid = pay(shop);
        world.pass(100_000);
        assertThat(paid).isNotDone();
        invitation.join().run();
        value(world.await(paid));
        assertThat(links(shop)).extracting(Link::epoch).containsExactly(1L);
    }

    @Test
    void theLinkOfARefusedReservationRetires() {
        value(submit(key, transfer("funding:USD", customer, 1)));
        assertThat(reason(world.await(pay(shop)))).isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        assertRetires();
    }

    @Test
    void theLinkOfAReplayRetires() {
        value(submit(keyOn(3), payment(customer, shop, 10, 0)));
        sweepAfter(LedgerRules.defaults(1).idleMicros());
        value(world.await(inviter.submit(keyOn(3), payment(customer, shop, 10, 0))));
        assertRetires();
    }

    @Test
    void aShardThatIsDownJoinsNoMoreSpansAndItsLinkRetiresLater() {
        String other = create(on(0, "other"), AccountKind.MERCHANT, USD, 0, 0);
        world.setReachable(3, false);
        assertThatThrownBy(() -> world.await(pay(shop))).isInstanceOf(Unavailable.class);
        world.pass(5_000_000);
        assertThatThrownBy(() -> world.await(inviter.submit("next", payment(customer, other, 1, 0))))
                .isInstanceOf(Unavailable.class);
        assertThat(balance(other)).isZero();
        world.setReachable(3, true);
        assertRetires();
    }

    @Test
    void anUnknownCustomerIsReportedBeforeAnUnknownMerchant() {
        String nobody = on(3, "nobody");
        assertThat(world.await(inviter.submit(key, payment(nobody, on(0, "nowhere"), 1, 0))))
                .isEqualTo(new Outcome.Refused<>(new Refusal(Refusal.Reason.ACCOUNT_NOT_FOUND, nobody), false));
    }

    @Test
    void aPayeeWithOnePayerIsSoonLeftAlone() {
        for (int i = 0; i < 6; i++) {
            value(world.await(inviter.submit("again-" + i, payment(customer, shop, 1, 0))));
        }
        CompletableFuture<Runnable> invitation = port.hold(0, Command.Invite.class::isInstance);
        value(world.await(pay(shop)));
        world.pass(40_000);
        assertThat(invitation).isNotDone();
    }

    private CompletableFuture<Outcome<Recorded>> pay(String merchant) {
        return inviter.submit(key, payment(customer, merchant, 10, 0));
    }

    private void assertRetires() {
        world.pass(2_000_000);
        assertThat(links(shop)).singleElement().matches(link -> link.frozen() == null);
        sweepAfter(LedgerRules.defaults(1).idleMicros());
        assertThat(links(shop)).singleElement().matches(link -> link.frozen() != null);
    }

    private List<Link> links(String account) {
        return world.await(gateway.home(account)).orElseThrow().links();
    }
}
