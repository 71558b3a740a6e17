package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Applicant;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Refusal;

/** A write asks its shards for room before it changes anything, and gives that back however it ends. */
final class AdmittedWritesTest extends LedgerScript {
    private final String ann = customer(0, 1000);
    private final Operation operation = payment(ann, merchant(2), 100, 10);
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final List<String> events = new ArrayList<>();
    private final List<Applicant> waiting = new ArrayList<>();
    private final Applicant.Ticket ticket = answered -> events.add(answered ? "answered" : "failed");
    private boolean hasRoom = true;
    private boolean shedsReads;
    private int silentShard = -1;

    private final Gateway node = new Gateway(new ForwardingPort(port) {
        @Override
        public Applicant.@Nullable Ticket admit(int shard, int other, int bytes, Applicant applicant) {
            events.add(shard + " and " + other);
            if (hasRoom) return ticket;
            waiting.add(applicant);
            return null;
        }

        @Override
        public CompletableFuture<byte[]> send(int shard, Access access, byte[] frame) {
            if (shard != silentShard && !(shedsReads && access == Access.READ)) return port.send(shard, access, frame);
            var reply = new CompletableFuture<byte[]>();
            port.after(1, () -> reply.completeExceptionally(Unavailable.ofSilent(shard)));
            return reply;
        }

        @Override
        public CompletableFuture<byte[]> sendToFinish(int shard, byte[] queries) {
            return port.send(shard, Access.READ, queries);
        }
    }, gateway.rules(), world::map);

    @Test
    void aPaymentAsksOnceForItsKeysShardAndItsPayers() {
        value(world.await(node.submit(keyOn(1), operation)));
        assertThat(events).containsExactly("1 and 0", "answered");
    }

    @Test
    void aRefusedPaymentSendsNothingAndItsRetryIsKnownAgain() {
        hasRoom = false;
        var refused = node.submit(keyOn(1), operation);
        waiting.getFirst().fail(Unavailable.of(0, Unavailable.Trouble.SLOW));
        assertThatThrownBy(() -> world.await(refused)).isInstanceOf(Unavailable.class);
        var retry = node.submit(keyOn(1), operation);
        world.pass(1_000_000);
        assertThat(port.frames).containsOnly(0);
        assertThat(waiting.getLast().identity()).isEqualTo(waiting.getFirst().identity());

        waiting.getLast().begin(ticket);
        value(world.await(retry));
        assertThat(balance(ann)).isEqualTo(900);
        assertThat(events).containsExactly("1 and 0", "1 and 0", "answered");
    }

    @Test
    void aPaymentWhoseSecondStepFailsSaysSo() {
        silentShard = 0;
        assertThatThrownBy(() -> world.await(node.submit(keyOn(1), operation))).isInstanceOf(Unavailable.class);
        assertThat(events).startsWith("1 and 0", "failed");
    }

    @Test
    void aDebitThatGathersIsDecidedThoughPlainReadsFail() {
        applied(operation);
        shedsReads = true;
        assertThat(reason(world.await(node.submit(keyOn(3), transfer(on(2, "merchant"), "funding:USD", 91)))))
                .isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aNewAccountAsksForItsHomeAndANotificationForEachShardThatItComesTo() {
        world.await(node.createAccount(new AccountDefinition(on(3, "bob"), AccountKind.CUSTOMER, USD, 5, 0)));
        value(submit(keyOn(1), operation));
        assertThat(world.await(node.notifyByKey(keyOn(1), new Fact(Fact.Type.PAYMENT_SUCCEEDED, "", 0))))
                .isEqualTo(Delivery.APPLIED);
        assertThat(events).containsExactly("3 and 3", "answered", "1 and 1", "answered", "0 and 0", "answered");
    }
}
