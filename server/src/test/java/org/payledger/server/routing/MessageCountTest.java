package org.payledger.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Order;
import org.payledger.ledger.model.SlotMap;

/** Counts socket writes as a cluster grows. {@code -Dmessages.nodes=3,12,96,999} prints them for other sizes. */
final class MessageCountTest {
    private static final int MERCHANTS = 64;
    private static final int PAYMENTS_PER_NODE_AND_SECOND = 2000;
    private static final int READS_PER_SECOND = 2500;

    private record Writes(double perPayment, double perWideRead) {}

    @Test
    void theGridAndTheSweepersSaveWritesInALargeCluster() {
        Writes plain = count(192, false, false);
        Writes cured = count(192, true, true);
        assertThat(cured.perPayment).isLessThan(plain.perPayment);
        assertThat(cured.perWideRead).isLessThan(plain.perWideRead / 2);
        for (int nodes : Stream.of(System.getProperty("messages.nodes", "3").split(",", -1)).map(Integer::valueOf)
                .toList()) {
            System.out.printf("%d nodes: direct %s; grid %s; sweepers %s; both %s%n", nodes, count(nodes, false, false),
                    count(nodes, true, false), count(nodes, false, true), count(nodes, true, true));
        }
    }

    private static Writes count(int nodes, boolean grid, boolean sweepers) {
        CountedCluster cluster = new CountedCluster(nodes, grid, sweepers);
        List<String> customers = openAccounts(cluster);
        SplittableRandom random = new SplittableRandom(1);
        double perPayment = offer(cluster, nodes * PAYMENTS_PER_NODE_AND_SECOND, 15, random, gateway -> gateway
                .submit("key" + random.nextLong(), payment(customers.get(random.nextInt(customers.size())), "shop")));
        return new Writes(perPayment, offer(cluster, READS_PER_SECOND, 100, random,
                gateway -> gateway.account("m" + random.nextInt(MERCHANTS))
                        .thenAccept(view -> assertThat(view.orElseThrow().balance()).isEqualTo(customers.size()))));
    }

    /** Offers requests to random nodes, and returns the writes for each in the last third of the time. */
    private static double offer(CountedCluster cluster, int perSecond, int ticksPerThird, SplittableRandom random,
            Function<Gateway, CompletableFuture<?>> request) {
        int perTick = perSecond * CountedCluster.TICK_MILLIS / 1000;
        List<CompletableFuture<?>> started = new ArrayList<>();
        for (int tick = 0; tick < 3 * ticksPerThird; tick++) {
            if (tick == 2 * ticksPerThird) cluster.writes = 0;
            for (int i = 0; i < perTick; i++) {
                started.add(request.apply(cluster.gateways.get(random.nextInt(cluster.gateways.size()))));
            }
            cluster.tick();
        }
        double each = Math.round(100.0 * cluster.writes / perTick / ticksPerThird) / 100.0;
        cluster.finish(started);
        return each;
    }

    /** A customer on each shard, and merchants that each of them has paid. */
    private static List<String> openAccounts(CountedCluster cluster) {
        Map<Integer, String> byShard = new TreeMap<>();
        for (int i = 0; byShard.size() < cluster.slots.shards(); i++) {
            byShard.putIfAbsent(cluster.slots.shardOf(SlotMap.slotOf("c" + i)), "c" + i);
        }
        List<String> customers = List.copyOf(byShard.values());
        List<String> merchants = Stream.concat(Stream.of("shop"), IntStream.range(0, MERCHANTS).mapToObj(i -> "m" + i))
                .toList();
        Gateway gateway = cluster.gateways.getFirst();
        cluster.finish(Stream.concat(
                customers.stream().map(id -> new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 1_000_000, 0)),
                merchants.stream().map(id -> new AccountDefinition(id, AccountKind.MERCHANT, "USD", 0, 0)))
                .map(gateway::createAccount).toList());
        cluster.finish(customers.stream().flatMap(customer -> merchants.stream()
                .map(merchant -> gateway.submit(customer + " " + merchant, payment(customer, merchant)))).toList());
        return customers;
    }

    private static Order payment(String customer, String merchant) {
        return new Order.Payment(customer, merchant, 1, 0, "USD", Metadata.NONE);
    }
}
