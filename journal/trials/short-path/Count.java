import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;
import org.payledger.ledger.model.*;
import org.payledger.net.*;
import org.payledger.server.cluster.*;
import org.payledger.server.node.MapChart;
import org.payledger.simulator.*;

/**
 * Counts what payments cost between nodes, with the product's map, routing and pacing on the simulator's network. A payment is a call to
 * its key's leader and then one to its payer's, each of which answers after 5 ms. Nothing replicates, and no work takes CPU.
 *
 * <p>Each argument is NODES:SHARDS:RATE:any or NODES:SHARDS:RATE:gateways[:USED]. The class path needs the product's jars and the simulator's classes.
 */
class Count {
    public static void main(String[] cases) {
        System.out.println("| Case | One-way hops | Packets a payment | A leader's links | Most packets a second of a node | p50 | p99 |");
        for (String one : cases) count(one);
    }

    static void count(String name) {
        String[] words = name.split(":");
        int nodes = Integer.parseInt(words[0]), shards = Integer.parseInt(words[1]), rate = Integer.parseInt(words[2]);
        ClusterMap draft = ClusterMap.empty(3, LedgerRules.defaults(1), SlotMap.even(shards), SlotMap.even(shards));
        for (int node = 0; node < nodes; node++)
            draft = draft.adding("http://n" + node + ":1", new Address("n" + node, 2), "z" + node % 3, null);
        ClusterMap map = draft.founded();
        Grid grid = new MapChart(new Maps(map)).layout().grid();
        List<List<Integer>> gateways = words[3].equals("gateways") ? map.gateways() : List.of();
        int used = words.length > 4 ? Integer.parseInt(words[4]) : shards;
        int[] leaders = IntStream.range(0, shards).map(map::preferredLeaderOf).toArray();

        var simulation = new Simulation(1);
        var scheduler = simulation.scheduler();
        simulation.network().setSteadyDelay(Duration.ofMillis(1));
        List<Network> networks = new ArrayList<>();
        for (int node = 0; node < nodes; node++) {
            simulation.machine(node).setTurnDelay(Duration.ofNanos(100_000));
            SimulatedProcess process = simulation.machine(node).start(1);
            process.routeBy(() -> grid);
            process.network().serve(Service.SHARD, (_, request, responder) -> process.loops().first()
                    .schedule(5_000_000, () -> responder.reply(request)));
            networks.add(process.network());
        }
        long[] hops = {0};
        Map<Integer, Set<Integer>> links = new HashMap<>();
        simulation.network().lose(message -> {
            if (message.service() != Service.SHARD.ordinal() || message.payload().length != 100) return false;
            hops[0]++;
            // An answer's first hop is the first on which its id is seen as an answer.
            if (message.kind() == Message.Kind.REPLY && answered.add(message.id()))
                links.computeIfAbsent(message.from(), _ -> new HashSet<>())
                        .add(message.via().length == 0 ? message.to() : message.via()[message.via().length - 1]);
            return false;
        });
        List<Long> waits = new ArrayList<>();
        long[] writes = new long[nodes];
        var random = new Random(1);
        // The first second opens the connections, and the second is measured.
        for (int second = 0; second < 2; second++) {
            boolean measured = second == 1;
            hops[0] = 0;
            Arrays.setAll(writes, simulation.network()::writesOf);
            for (int i = 0; i < rate; i++) {
                int key = random.nextInt(shards), payer = random.nextInt(shards);
                // Five clients each use some of the gateways, from their own place on.
                int first = random.nextInt(5) * shards / 5;
                int near = Math.floorMod(key - first, shards) < used ? key : (first + random.nextInt(used)) % shards;
                Network from = networks.get(gateways.isEmpty() ? random.nextInt(nodes)
                        : gateways.get(near).get(random.nextInt(gateways.get(near).size())));
                long start = scheduler.nowNanos();
                from.call(leaders[key], Service.SHARD, Lane.ROUTED, new byte[100], 3000)
                        .thenCompose(claim -> key == payer ? java.util.concurrent.CompletableFuture.completedFuture(claim)
                                : from.call(leaders[payer], Service.SHARD, Lane.ROUTED, claim, 3000))
                        .whenComplete((_, failure) -> {
                            if (measured) waits.add(failure == null ? scheduler.nowNanos() - start : Long.MAX_VALUE);
                        });
                scheduler.runFor(Duration.ofSeconds(1).dividedBy(rate));
            }
        }
        var sent = IntStream.range(0, nodes).mapToLong(node -> simulation.network().writesOf(node) - writes[node]).summaryStatistics();
        double hopsEach = hops[0] / (double) rate;
        scheduler.runFor(Duration.ofSeconds(4));
        Collections.sort(waits);
        System.out.printf("| %s | %.1f | %.2f | %d | %d | %d | %d |%n", name, hopsEach, sent.getSum() / (double) rate,
                links.values().stream().mapToInt(Set::size).max().orElse(0), sent.getMax(),
                waits.get(waits.size() / 2) / 1_000_000, waits.get(waits.size() * 99 / 100) / 1_000_000);
        answered.clear();
    }

    static final Set<Long> answered = new HashSet<>();
}
