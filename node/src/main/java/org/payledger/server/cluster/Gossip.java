package org.payledger.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.server.cluster.Question.Pong;
import org.payledger.server.cluster.Question.Reports;
import org.payledger.server.host.time.Sightings;

/**
 * Keeps in touch with a few nodes, however large the cluster is. Neighbours are pinged twice a second, for their
 * clocks and health. The nodes 1, 2, 4, ... places further along the map are pinged in turn, and all at once when the
 * map changes, so a change reaches everyone in a logarithmic number of hops. Nodes that may have missed much
 * get the map from their {@linkplain Elders juniors}. Its queries are thread-safe.
 */
public final class Gossip {
    private static final Duration TICK = Duration.ofMillis(100);
    private static final int TICKS_PER_PING = 5;
    private static final long TIMEOUT_MILLIS = 2_000;
    private static final long IN_TOUCH_NANOS = MILLISECONDS.toNanos(10_000);
    /** A region that comes and goes would otherwise cost an election each time. */
    private static final long RETURNING_NANOS = MILLISECONDS.toNanos(60_000);
    /** Nodes that are started together first answer each other within this time. */
    private static final long STARTING_NANOS = MILLISECONDS.toNanos(30_000);

    private final class Contact {
        private final long sinceNanos = loop.nanoTime();
        private volatile boolean hasAnswered;
        private volatile long missedNanos = loop.nanoTime() - RETURNING_NANOS;
        private volatile long heardNanos = loop.nanoTime();
        private volatile boolean answering;
        private volatile boolean asked;
        /** Whether the answer that is on its way may be too early. */
        private volatile boolean askAgain;
        private volatile boolean warm;
        private volatile boolean starting;
        private volatile long slowness = Slowness.UNKNOWN;
        private volatile Slowness.@Nullable Lately slownessLately;
        /** Null if its release does not say. */
        private volatile @Nullable Hindrance hindrance;
        /** The version of the map that the last answered ping named. */
        private volatile long announced;
        private volatile List<Integer> fitToLead = List.of();
        private volatile List<Integer> copies = List.of();
    }

    private final Network network;
    private final Loop loop;
    private final Maps maps;
    private final MedianClock clock;
    /** Counts from when it first had a replica that was caught up. */
    private final Warmth warmth;
    /** Counts from when it had started, whether or not it holds a replica. */
    private final Warmth sinceStart;
    private final Slowness slowness;
    private final Elders elders;
    private final Map<Integer, Contact> contacts = new ConcurrentHashMap<>();
    private final List<Runnable> whenHindered = new CopyOnWriteArrayList<>();
    private final AtomicBoolean fetching = new AtomicBoolean();
    private volatile List<Integer> neighbours = List.of();
    private volatile List<Integer> witnesses = List.of();
    private volatile long heardNanos;
    private volatile Sightings sightings = Sightings.NONE;
    private volatile @Nullable Census census;
    private volatile Supplier<Hindrance> hindrance = () -> Hindrance.NONE;
    private volatile BooleanSupplier hasStarted = () -> false;
    private List<Integer> distant = List.of();
    private long mapVersion;
    private long ticks;

    public Gossip(Network network, Loop loop, Maps maps, MedianClock clock, LongSupplier compilingMillis,
            LongSupplier probeNanos) {
        slowness = new Slowness(probeNanos);
        this.network = network;
        this.maps = maps;
        this.clock = clock;
        this.loop = loop;
        elders = new Elders(network, maps, TIMEOUT_MILLIS, this::fetchIfLater);
        warmth = new Warmth(() -> NANOSECONDS.toMillis(loop.nanoTime()), compilingMillis);
        sinceStart = new Warmth(() -> NANOSECONDS.toMillis(loop.nanoTime()), compilingMillis);
        network.relayWhile(sinceStart::isWarm);
        heardNanos = loop.nanoTime() - IN_TOUCH_NANOS;
    }

    /** Has each ping's answer carry what the replicas' stopwatches have seen. */
    public void carry(Sightings ofReplicas) {
        sightings = ofReplicas;
        clock.tieBreak.consult(ofReplicas::ledgerMicros);
        ofReplicas.askWith(node -> loop.execute(() -> pingAnew(node)));
    }

    /** Has it measure and carry this node's {@link Hindrance} too. Call it on the loop. */
    public void measure(HindranceMeter.Core core, LongSupplier writeNanos) {
        hindrance = new HindranceMeter(loop, core, writeNanos, this::askWhoElseStalls, this::tellIfHindered)::hindrance;
    }

    /** Until a condition holds, this node counts as cold however little its compilers do. */
    public void startsWhen(BooleanSupplier condition) {
        hasStarted = condition;
    }

    /** Runs a task on the loop whenever a neighbour turns out to be far better off. A node that stalls has few rounds to wait for. */
    public void whenHindered(Runnable task) {
        whenHindered.add(task);
    }

    /** Starts to ping and to answer. The register is for taking back a node whose addition a forced quorum has lost. */
    public void start(Supplier<List<Integer>> fitToLead, Supplier<List<Integer>> copies, Census census,
            MapRegister register) {
        this.census = census;
        Supplier<byte[]> pong = () -> Codec.of(Pong.class)
                .encode(new Pong(clock.ownMicros(), maps.current().version(), maps.statedVersion(),
                        fitToLead.get(), warmth.isWarm(), slowness.nanos(),
                        sightings.own(), clock.jumpMicros(), hindrance.get(), clock.tieBreak.memoryOf(network.self()),
                        loop.nanoTime() / 1000 - clock.slew.micros(),
                        copies.get(), slowness.lately(), clock.synchronisedMicros(), !hasStarted.getAsBoolean()));
        network.serve(Service.CLUSTER, (from, request, responder) -> {
            switch (Codec.of(Question.class).decode(request)) {
                case Question.Ping(long version) -> {
                    responder.reply(pong.get());
                    fetchIfLater(from, version);
                }
                case Question.Fetch() -> responder.reply(ClusterMap.CODEC.encode(maps.current()));
                case Question.Offer(ClusterMap map) -> {
                    maps.offer(map);
                    if (maps.current().hasLostAdditionOf(from, map)) {
                        register.change(latest -> latest.readmitting(from, map));
                    }
                    responder.reply(pong.get());
                }
                case Question.Survey(List<Integer> nodes) -> census.survey(nodes)
                        .thenAccept(reports -> responder.reply(Codec.of(Reports.class).encode(new Reports(reports))));
            }
        });
        maps.onChange(() -> loop.execute(this::followMap));
        loop.execute(this::followMap);
        Chore.of(loop, "gossip", TICK, () -> tick(!fitToLead.get().isEmpty()));
    }

    /**
     * The time by this node's clock and those of the nodes that it is in touch with, or empty if one wrong clock could
     * decide it. Only a node that may serve shard 0 alone goes by its own.
     */
    public OptionalLong agreedMicros() {
        ClusterMap map = maps.current();
        List<Integer> first = map.placements().getFirst().members();
        boolean mayBeAlone = map.holdersOf(0).contains(network.self()) && (first.size() == 1 || map.era() != Era.FIRST);
        return clock.microsAmong(witnesses, mayBeAlone ? 1 : 2);
    }

    /** The same for what cannot wait, such as a timer. No verdict may rest on it without {@link #tooFewClocks}. */
    public long clockMicros() {
        return agreedMicros()
                .orElseGet(
                        () -> Objects.requireNonNullElseGet(clock.tieBreak.memoryOf(network.self()), clock::ownMicros));
    }

    /** The {@link #agreedMicros}, or else throws {@link Unavailable}. */
    public long requireMicros() {
        return agreedMicros().orElseThrow(Gossip::clocksDisagree);
    }

    /** The same with any jump ahead that most clocks have made, even one that is still in doubt. */
    public long requireDateMicros() {
        long micros = requireMicros();
        return micros + Math.max(0, doubtedMicros(micros));
    }

    /** Whether only two clocks are heard, which differ, and nothing shows which is right. */
    public boolean isTied() {
        return tooFewClocks().length == 2 && agreedMicros().isEmpty();
    }

    /** Whether a time has passed. Throws {@link Unavailable} if a clock that may be wrong would decide. */
    public boolean hasPassed(long micros) {
        boolean passed = hasPassedWithoutAJump(micros);
        if ((requireDateMicros() > micros) != passed) throw clocksDisagree();
        return passed;
    }

    /** The same, if any jump ahead that is still in doubt is left out. */
    boolean hasPassedWithoutAJump(long micros) {
        boolean passed = requireMicros() > micros;
        if (LongStream.of(tooFewClocks()).anyMatch(other -> (other > micros) != passed)) throw clocksDisagree();
        return passed;
    }

    private static Unavailable clocksDisagree() {
        return new Unavailable("too few of the nodes' clocks agree on the time; correct any that `payledger status`"
                + " names, or start the nodes that are down", false);
    }

    /** How far those nodes' clocks are beyond a reading of {@link #clockMicros}, by jumps that are still in doubt. */
    public long doubtedMicros(long clockMicros) {
        return clock.jumpedBeyond(witnesses, clockMicros);
    }

    /** The clocks that are known, if a cluster of several nodes has too few to outvote a wrong one; otherwise none. */
    public long[] tooFewClocks() {
        return witnesses.size() == 1 ? new long[0] : clock.tooFewAmong(witnesses);
    }

    /** The same, without one that the nodes' memories outvote. */
    public long[] credibleClocks() {
        return clock.unlessOutvoted(witnesses, tooFewClocks());
    }

    /** Whether some node has answered lately, if there is any other. */
    public boolean isInTouch() {
        return loop.nanoTime() - heardNanos < IN_TOUCH_NANOS || maps.current().present().size() == 1;
    }

    /** Whether a neighbour answered its last ping. */
    boolean isAnswering(int node) {
        return contact(node).answering;
    }

    /** Whether a neighbour has missed a ping in the last minute, other than while it was starting beside this node. */
    boolean hasJustReturned(int node) {
        return loop.nanoTime() - contact(node).missedNanos < RETURNING_NANOS;
    }

    /** Those of some neighbours that did not answer their last ping. */
    public List<Integer> unheardAmong(List<Integer> nodes) {
        return nodes.stream().filter(node -> node != network.self())
                .filter(node -> Optional.ofNullable(contacts.get(node)).filter(contact -> contact.answering).isEmpty())
                .toList();
    }

    /** Whether some neighbour has a replica that is caught up, which shows that some shard has a leader. */
    boolean hearsOfALeader() {
        return contacts.values().stream().anyMatch(contact -> contact.answering && !contact.fitToLead.isEmpty());
    }

    boolean isFitToLead(int node, int shard) {
        return contact(node).answering && contact(node).fitToLead.contains(shard);
    }

    boolean hasUncomparedCopy(int node, int shard) {
        return contact(node).copies.contains(shard);
    }

    /** The last entry of a shard that a node has applied, or -1 if it does not say. Never fails. */
    CompletableFuture<Long> askAppliedIndex(int node, int shard) {
        return askReport(node).thenApply(report -> report.flatMap(found -> found.replicaOf(shard))
                .map(NodeReport.Replica::appliedIndex).orElse(-1L));
    }

    /** The report of a node that leads a shard, if one of the shard's holders says that it does. Never fails. */
    CompletableFuture<Optional<NodeReport>> askLeader(int shard) {
        var leader = new CompletableFuture<Optional<NodeReport>>();
        CompletableFuture
                .allOf(maps.current().holdersOf(shard).stream().map(node -> askReport(node).thenAccept(report -> {
                    if (report.flatMap(found -> found.replicaOf(shard)).filter(NodeReport.Replica::leads).isPresent())
                        leader.complete(report);
                })).toArray(CompletableFuture<?>[]::new)).thenRun(() -> leader.complete(Optional.empty()));
        return leader;
    }

    /** Completes once this node has been offered a map at least as late as another node's. */
    CompletableFuture<Void> catchUpWith(int node) {
        return new Question.Ping(0).ask(network, node, TIMEOUT_MILLIS, Pong.class)
                .thenCompose(pong -> pong.mapVersion() > maps.current().version() ? fetch(node) : Chore.DONE);
    }

    /** Empty if the node does not answer. */
    CompletableFuture<Optional<NodeReport>> askReport(int node) {
        return new Question.Survey(List.of(node)).ask(network, node, TIMEOUT_MILLIS, Reports.class)
                .thenApply(answer -> answer.reports().stream().findAny()).exceptionally(_ -> Optional.empty());
    }

    /** Those of some nodes that answer neither of two surveys, since a node that is busy may miss one. Never fails. */
    CompletableFuture<List<Integer>> silentAmong(List<Integer> nodes) {
        return missing(nodes).thenCompose(this::missing);
    }

    private CompletableFuture<List<Integer>> missing(List<Integer> nodes) {
        if (nodes.isEmpty()) return CompletableFuture.completedFuture(nodes);
        return Objects.requireNonNull(census).survey(nodes).thenApply(reports -> nodes.stream()
                .filter(node -> reports.stream().noneMatch(report -> report.node() == node)).toList());
    }

    /** Whether a neighbour has just started, and would serve more slowly than this node. */
    boolean isColder(int node) {
        Contact other = contact(node);
        return other.starting ? hasStarted.getAsBoolean() : warmth.isSeasoned() && !other.warm;
    }

    /** Whether one node's machine holds it up far more than another's does. Each is this node or a neighbour. */
    boolean isHindered(int node, int comparedWith) {
        return isHeldUp(node, comparedWith) || isFarSlower(node, comparedWith);
    }

    private boolean isHeldUp(int node, int comparedWith) {
        Hindrance own = hindranceOf(node);
        Hindrance other = hindranceOf(comparedWith);
        return own != null && other != null && own.isFarWorseThan(other) && !hidesStalls(comparedWith);
    }

    /** The order of regions outweighs a processor's speed. So do stalls and a slow disk, or two nodes could hand over to each other. */
    private boolean isFarSlower(int node, int comparedWith) {
        Slowness.Lately own = slownessLatelyOf(node);
        Slowness.Lately other = slownessLatelyOf(comparedWith);
        Hindrance others = hindranceOf(comparedWith);
        return own != null && other != null && own.isFarSlowerThan(other) && others != null && !others.harms()
                && !hidesStalls(comparedWith) && maps.current().regions() == null;
    }

    private Slowness.@Nullable Lately slownessLatelyOf(int node) {
        if (node == network.self()) return slowness.lately();
        return isAnswering(node) ? contact(node).slownessLately : null;
    }

    /** A sentence for an operator, if this node's machine is far worse than that of a neighbour. */
    public @Nullable String describeHindrance() {
        if (neighbours.stream().anyMatch(other -> isHeldUp(network.self(), other))) return hindrance.get().describe();
        return neighbours.stream().anyMatch(other -> isFarSlower(network.self(), other))
                ? "its processor is slow: another node has lately done the same work over twice as fast,"
                        + " so it leaves the lead to other nodes"
                : null;
    }

    /**
     * Whether this node's machine stalls far more than most of its {@link #peers}', which can then take its callers. Any start
     * looks like that, so a node is judged only once it has worked for a while.
     */
    public boolean isTooSlowForCallers() {
        if (!(neighbours.isEmpty() ? sinceStart : warmth).isSeasoned()) return false;
        List<Integer> others = peers();
        return 2 * others.stream().filter(other -> !hidesStalls(other)).map(this::hindranceOf)
                .filter(other -> other != null && hindrance.get().stallsFarMoreThan(other)).count() > others.size();
    }

    /** Its neighbours, or if it holds no replica, the nodes that it pings in turn. */
    private List<Integer> peers() {
        return witnesses.stream().filter(node -> node != network.self()).toList();
    }

    /** A cold node's compilers get more time than its loop is denied, so it looks well on any machine. */
    private boolean hidesStalls(int node) {
        return node != network.self() && isColder(node);
    }

    private @Nullable Hindrance hindranceOf(int node) {
        if (node == network.self()) return hindrance.get();
        return isAnswering(node) ? contact(node).hindrance : null;
    }

    /** The {@link Slowness} of this node, or of a neighbour that is warm. */
    long slownessOf(int node) {
        if (node == network.self()) return slowness.nanos();
        return isAnswering(node) && !isColder(node) ? contact(node).slowness : Slowness.UNKNOWN;
    }

    /** Whether a neighbour is fit for a heavier role in a shard. */
    boolean canTakeMore(int node, int shard) {
        return isFitToLead(node, shard) && !isHindered(node, network.self());
    }

    /** Whether a neighbour has been silent for so long. If it has, the wait starts again. */
    boolean takeSilence(int node, Duration silence) {
        Contact contact = contact(node);
        long now = loop.nanoTime();
        if (contact.answering || now - contact.heardNanos < silence.toNanos()) return false;
        contact.heardNanos = now;
        return true;
    }

    private void tick(boolean working) {
        warmth.look(working);
        sinceStart.look(hasStarted.getAsBoolean());
        Slowness.Lately before = slowness.lately();
        slowness.measure();
        if (before != null && Objects.requireNonNull(slowness.lately()).surelyNanos() > before.surelyNanos())
            tellIfHindered();
        followMap();
        clock.remember(witnesses);
        boolean due = ++ticks % TICKS_PER_PING == 0;
        for (int node : neighbours) {
            if (due || !isAnswering(node)) ping(node);
        }
        if (due) elders.callRound();
        if (!due || distant.isEmpty()) return;
        int turn = (int) (ticks / TICKS_PER_PING % distant.size());
        // With many nodes down, the rest may have no way to a survivor of shard 0 whose map lacks them.
        if (turn == 0 && distant.stream().filter(node -> !isAnswering(node)).count() * 2 > distant.size())
            maps.current().holdersOf(0).stream().filter(node -> node != network.self()).forEach(this::ping);
        ping(distant.get(turn));
    }

    private void followMap() {
        ClusterMap map = maps.current();
        if (map.version() == mapVersion) return;
        mapVersion = map.version();
        int self = network.self();
        List<Integer> ring = map.members().stream()
                .filter(node -> node.state() != Member.State.REMOVED || node.id() == self)
                .map(Member::id).toList();
        distant = new ArrayList<>();
        for (int step = 1; step < ring.size(); step *= 2)
            distant.add(ring.get((ring.indexOf(self) + step) % ring.size()));
        List<Integer> old = neighbours;
        neighbours = map.neighboursOf(self);
        // Silence counts only from when a node became a neighbour.
        contacts.keySet().removeIf(node -> !old.contains(node) || !neighbours.contains(node));
        witnesses = Stream.concat(Stream.of(self), (neighbours.isEmpty() ? distant : neighbours).stream()).toList();
        Stream.concat(neighbours.stream(), distant.stream()).forEach(this::ping);
    }

    /** They may share this node's machine, so what they said before counts for nothing. */
    private void askWhoElseStalls() {
        for (int node : peers()) {
            contact(node).hindrance = null;
            contact(node).askAgain = true;
            ping(node);
        }
    }

    private void tellIfHindered() {
        if (describeHindrance() != null) whenHindered.forEach(Runnable::run);
    }

    void pingAnew(int node) {
        if (!neighbours.contains(node)) return;
        contact(node).askAgain = true;
        ping(node);
    }

    private void ping(int node) {
        Contact contact = contact(node);
        if (contact.asked) return;
        contact.asked = true;
        contact.askAgain = false;
        long askedNanos = loop.nanoTime();
        long version = maps.current().version();
        new Question.Ping(version).ask(network, node, TIMEOUT_MILLIS, Pong.class).whenComplete((pong, failure) -> {
            if (failure == null) heard(node, contact, version, pong, askedNanos);
            else if (contact.hasAnswered || loop.nanoTime() - contact.sinceNanos > STARTING_NANOS)
                contact.missedNanos = loop.nanoTime();
            contact.hasAnswered |= failure == null;
            contact.answering = failure == null;
            contact.asked = false;
            if (contact.askAgain) ping(node);
            tellIfHindered();
        });
    }

    private void heard(int node, Contact contact, long announced, Pong pong, long askedNanos) {
        maps.heardOf(node, pong.clusterVersion());
        clock.heardOfDaemon(node, pong.synchronisedMicros());
        if (pong.monotonicMicros() != null && neighbours.contains(node)) {
            clock.pace.heard(node, pong.monotonicMicros() + clock.slew.micros(), askedNanos / 1000,
                    loop.nanoTime() / 1000);
        }
        // This comes first, since a new leader writes as soon as it knows a majority's clocks.
        if (pong.sightings() != null) sightings.heard(node, pong.sightings(), loop.nanoTime() - askedNanos);
        clock.tieBreak.remember(node, pong.rememberedMicros());
        clock.heard(node, pong.clockMicros(), Objects.requireNonNullElse(pong.jumpMicros(), 0L),
                loop.nanoTime() - askedNanos);
        contact.fitToLead = pong.fitToLead();
        contact.copies = Objects.requireNonNullElse(pong.copies(), List.of());
        contact.warm = pong.warm();
        contact.starting = Boolean.TRUE.equals(pong.starting());
        contact.slowness = pong.slowness();
        contact.slownessLately = pong.slownessLately();
        contact.hindrance = pong.hindrance();
        contact.heardNanos = loop.nanoTime();
        heardNanos = contact.heardNanos;
        fetchIfLater(node, pong.mapVersion());
        // A node cannot fetch from one that its own map does not list, and takes a forgotten one back by its map.
        if (pong.mapVersion() < contact.announced || (maps.isForgotten() && pong.mapVersion() > announced))
            elders.offerTo(node);
        contact.announced = announced;
    }

    /** A large map takes milliseconds to read, and a dozen nodes announce each one, so only one is asked at a time. */
    private void fetchIfLater(int node, long version) {
        ClusterMap map = maps.current();
        if (version <= map.version() || node >= map.members().size() || !fetching.compareAndSet(false, true)) return;
        fetch(node).whenComplete((_, _) -> fetching.set(false));
    }

    private CompletableFuture<Void> fetch(int node) {
        return new Question.Fetch().ask(network, node, TIMEOUT_MILLIS, ClusterMap.class).thenAccept(maps::offer);
    }

    private Contact contact(int node) {
        return contacts.computeIfAbsent(node, _ -> new Contact());
    }
}
