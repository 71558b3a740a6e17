package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.lifecycle.AfterProperty;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.tracking.Tracked;

/** Real shards must end alike for any order and repetition of the same facts, contradictory ones included. */
class FactOrderTest {
    private static final long AMOUNT = 1_000;

    /** What is known of the payment, and each account's balance less its debt. */
    private record End(Facts facts, List<BigInteger> worth) {}

    private final EventLoop loop = new DefaultEventLoop();

    @AfterProperty
    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Provide
    Arbitrary<List<Fact>> facts() {
        return Combinators.combine(Arbitraries.of(Fact.Type.class), Arbitraries.of("a", "b", "c"),
                Arbitraries.of(1L, 333L, 600L, AMOUNT, 2 * AMOUNT))
                .as((type, id, amount) -> type.isPayment() ? new Fact(type, "", 0) : new Fact(type, id, amount)).list()
                .ofMaxSize(10);
    }

    @Property(tries = 200, seed = "1")
    void orderRepetitionEarlinessAndShortfallsDoNotChangeTheEnd(@ForAll("facts") List<Fact> facts, @ForAll long seed) {
        var random = new Random(seed);
        var jumbled = new ArrayList<>(facts);
        facts.stream().filter(_ -> random.nextBoolean()).forEach(jumbled::add);
        Collections.shuffle(jumbled, random);
        assertThat(play(jumbled, random.nextInt(jumbled.size() + 1), true)).isEqualTo(play(facts, 0, false));
    }

    /** The first {@code early} facts come before the payment. {@code drain} empties each account after each fact. */
    private End play(List<Fact> facts, int early, boolean drain) {
        Gateway gateway = new MemoryLedger(3).gateway(loop);
        call(() -> gateway.createAccount(new AccountDefinition("c", AccountKind.CUSTOMER, "USD", AMOUNT, 0)));
        call(() -> gateway.createAccount(new AccountDefinition("m", AccountKind.MERCHANT, "USD", 0, 0)));
        facts.subList(0, early).forEach(fact -> call(() -> gateway.notifyByKey("k", fact)));
        call(() -> gateway.submit("k", new Operation.Payment("c", "m", AMOUNT, 29, "USD", Metadata.NONE)));
        List<String> accounts = List.of("c", "m", "fees:USD", "disputes:USD");
        long[] withdrawn = new long[accounts.size()];
        for (int next = early; next < facts.size(); next++) {
            for (int i = 0; drain && i < 3; i++) {
                withdrawn[i] += withdraw(gateway, accounts.get(i), "out-" + next + "-" + i);
            }
            Fact fact = facts.get(next);
            Facts before = known(gateway);
            call(() -> gateway.notifyByKey("k", fact));
            assertThat(known(gateway)).isEqualTo(before.join(fact));
        }
        var worth = new ArrayList<BigInteger>();
        for (String id : accounts) {
            var account = call(() -> gateway.account(id)).orElseThrow();
            assertThat(account.balance()).isNotNegative();
            worth.add(account.balance().subtract(account.owed()).add(BigInteger.valueOf(withdrawn[worth.size()])));
        }
        assertThat(worth.stream().reduce(BigInteger.ZERO, BigInteger::add)).isEqualTo(AMOUNT);
        return new End(known(gateway), worth);
    }

    private long withdraw(Gateway gateway, String id, String key) {
        long available = call(() -> gateway.account(id)).orElseThrow().available().longValueExact();
        if (available <= 0) return 0;
        assertThat(
                call(() -> gateway.submit(key,
                        new Operation.Transfer(id, "funding:USD", available, "USD", Metadata.NONE))))
                .isInstanceOf(Outcome.Applied.class);
        return available;
    }

    private Facts known(Gateway gateway) {
        return ((Outcome.Applied<Tracked>) call(() -> gateway.findByKey("k")).orElseThrow()).value().facts();
    }

    private <T> T call(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, loop)
                .orTimeout(30, TimeUnit.SECONDS).join();
    }
}
