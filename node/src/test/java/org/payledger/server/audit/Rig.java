package org.payledger.server.audit;

import io.netty.channel.DefaultEventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.consensus.Origin;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.api.MemoryLedger;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.server.objects.DirectoryStore;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.DurableStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.Storage;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;

/** Nodes in one process, each with a replica of every shard on a real store. Node 0 leads. */
final class Rig implements AutoCloseable {
    static final int SHARDS = 3;
    static final SlotMap SLOTS = SlotMap.even(SHARDS);
    static final Ids IDS = new Ids(MemoryLedger.RULES);

    record Place(int shard, long position) {}

    /** One node. */
    final class Node implements Site, Network {
        final List<DurableStore> stores = new ArrayList<>();
        /** Records that views show in place of the journal's. */
        final Map<Place, byte[]> altered = new ConcurrentHashMap<>();
        final Peers peers = new Peers(this);
        final Set<Integer> halted = ConcurrentHashMap.newKeySet();
        final List<Integer> rebuilt = new CopyOnWriteArrayList<>();
        /** The origins of the shards that it has copied. */
        final Map<Integer, Origin> copies = new ConcurrentHashMap<>();
        /** How many more requests for a view at a time it refuses. */
        final AtomicInteger refusals = new AtomicInteger();
        /** After how many reads each new view is taken back. */
        volatile IntSupplier viewLife = () -> Integer.MAX_VALUE;
        final Map<Integer, Boolean> suspected = new ConcurrentHashMap<>();
        /** Which of its calls find the shard full. */
        volatile Predicate<Object> isFullFor = _ -> false;
        volatile Object load = new Object();
        volatile boolean behind;
        volatile boolean down;
        volatile boolean removed;
        volatile Optional<String> logDamage = Optional.empty();
        private final Map<Integer, Findings> known = new ConcurrentHashMap<>();
        private final int number;
        private volatile Handler handler = (_, _, responder) -> responder.refuse("not started");

        Node(int number) {
            this.number = number;
        }

        Findings findings(int shard) {
            return new Findings(number, shard, IDS);
        }

        /** What verifications have left for the status to show. */
        Findings known(int shard) {
            return known.computeIfAbsent(shard, this::findings);
        }

        @Override
        public CompletableFuture<StoreView> view(int shard) {
            if (behind) return CompletableFuture.failedFuture(new Unchecked("it is behind"));
            synchronized (ledger) {
                return CompletableFuture.completedFuture(new AlteredView(stores.get(shard).view(), shard, altered,
                        new AtomicInteger(viewLife.getAsInt())));
            }
        }

        @Override
        public CompletableFuture<Boolean> viewAt(int shard, long timeMicros, Consumer<StoreView> receiver) {
            if (refusals.getAndDecrement() > 0) return CompletableFuture.failedFuture(new Unchecked("it is behind"));
            synchronized (ledger) {
                return CompletableFuture.completedFuture(ledger.replica(shard, number).cutAt(timeMicros,
                        () -> receiver.accept(stores.get(shard).view())));
            }
        }

        /**
         * Stands in for the janitor, which keeps an idle shard's clock moving. It waits until a view is read, so that however slow
         * this machine is, no replica hears of the view's time too late.
         */
        private void tickPast(int shard, long timeMicros) {
            while (onGateway(caller -> caller.status(shard)).join().clock() <= timeMicros) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
                onGateway(Gateway::snapshot).join();
            }
        }

        @Override
        public CompletableFuture<FileCheck> checkFiles(int shard) {
            return CompletableFuture.completedFuture(stores.get(shard).checkFiles());
        }

        @Override
        public CompletableFuture<Optional<String>> checkLog(int shard) {
            return CompletableFuture.completedFuture(logDamage);
        }

        @Override
        public CompletableFuture<Round> endRound(int shard, @Nullable Encoder spare, int spaceBytes) {
            synchronized (ledger) {
                return view(shard).thenApply(
                        view -> new Round(view, ledger.replica(shard, number).takeReplacedRows(spare, spaceBytes)));
            }
        }

        @Override
        public void stopNotes(int shard) {
            synchronized (ledger) {
                ledger.replica(shard, number).takeReplacedRows(null, 0);
            }
        }

        @Override
        public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeout) {
            if (nodes.get(node).down) return CompletableFuture.failedFuture(new IllegalStateException("no answer"));
            if (Peers.QUESTIONS.decode(request) instanceof Question.Rows rows) tickPast(rows.shard(), rows.time());
            CompletableFuture<byte[]> answer = new CompletableFuture<>();
            nodes.get(node).handler.handle(number, request, new Responder() {
                @Override
                public void reply(byte[] reply) {
                    answer.complete(reply);
                }

                @Override
                public void refuse(String why) {
                    answer.completeExceptionally(new IllegalStateException(why));
                }
            });
            return answer;
        }

        @Override
        public void serve(Service service, Handler served) {
            handler = served;
        }

        @Override
        public void receive(Service service, Receiver receiver) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void send(int node, Service service, byte[] message) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isDown(int node) {
            return false;
        }

        @Override
        public int self() {
            return number;
        }

        @Override
        public LedgerRules rules() {
            return MemoryLedger.RULES;
        }

        @Override
        public VolumeFiles filesOf(Volume volume) {
            return volumesOf(volume.shard());
        }

        @Override
        public int shards() {
            return SHARDS;
        }

        @Override
        public Optional<SlotMap> settledSlots() {
            return settled;
        }

        @Override
        public List<Integer> holders(int shard) {
            return nodes.stream().filter(node -> !node.removed).map(Node::self).toList();
        }

        @Override
        public List<Integer> localShards() {
            return IntStream.range(0, SHARDS).boxed().toList();
        }

        @Override
        public boolean leads(int shard) {
            return number == 0;
        }

        @Override
        public void reportFault(int shard, RuntimeException failure) {
            halted.add(shard);
        }

        @Override
        public void suspect(int shard, boolean hasFinding) {
            suspected.put(shard, hasFinding);
        }

        @Override
        public Path findingsFile(int shard) {
            return home.resolve("findings-" + number + "-" + shard);
        }

        @Override
        public long sampledRecords() {
            return hasLongJournals ? 0 : Site.super.sampledRecords();
        }

        @Override
        public void rebuild(int shard, String reason) {
            rebuilt.add(shard);
        }

        @Override
        public Origin origin(int shard) {
            return copies.getOrDefault(shard, Origin.own(number));
        }

        @Override
        public Object load(int shard) {
            return load;
        }

        @Override
        public void compared(int shard, Origin copy) {
            copies.remove(shard, copy);
        }

        @Override
        public <T> CompletableFuture<T> ask(Function<Gateway, CompletableFuture<T>> call) {
            return isFullFor.test(call)
                    ? CompletableFuture.failedFuture(new Unavailable("shard 0 has too much waiting", true))
                    : onGateway(call);
        }
    }

    private record AlteredView(StoreView view, int shard, Map<Place, byte[]> altered,
            AtomicInteger life) implements StoreView {
        private void age() {
            if (life.decrementAndGet() < 0) throw new ViewTakenBack();
        }

        @Override
        public byte[] read(long position) {
            age();
            return altered.getOrDefault(new Place(shard, position), view.read(position));
        }

        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
            age();
            return view.get(table, key);
        }

        @Override
        public void scan(Table table, byte[] from, RowVisitor visitor) {
            view.scan(table, from, (key, value) -> {
                age();
                return visitor.visit(key, value);
            });
        }

        @Override
        public long lastPosition() {
            return view.lastPosition();
        }

        @Override
        public void close() {
            view.close();
        }
    }

    final List<Node> nodes;
    final MemoryLedger ledger;
    /** Whether a sample misses everything, as it nearly does in a long journal. */
    volatile boolean hasLongJournals;
    private final Path home;
    private volatile Optional<SlotMap> settled = Optional.of(SLOTS);
    private final Storage storage = Storage.create(64 << 20);
    private final DefaultEventLoop loop = new DefaultEventLoop();
    private final Gateway gateway;
    private final List<Desk> desks;
    private final List<Janitor> janitors;

    Rig(Path directory, int count) {
        home = directory;
        nodes = IntStream.range(0, count).mapToObj(Node::new).toList();
        ledger = new MemoryLedger(SHARDS, shard -> nodes.stream().map(node -> {
            node.stores.add(storage.open(directory.resolve(node.number + "-" + shard)));
            return (Store) node.stores.getLast();
        }).toList());
        gateway = ledger.gateway(loop);
        janitors = IntStream.range(0, SHARDS).mapToObj(shard -> new Janitor(gateway, shard)).toList();
        desks = nodes.stream().map(node -> new Desk(node, node.peers, node::known)).toList();
    }

    <T> T call(Function<Gateway, CompletableFuture<T>> call) {
        return onGateway(call).join();
    }

    private <T> CompletableFuture<T> onGateway(Function<Gateway, CompletableFuture<T>> call) {
        return CompletableFuture.completedFuture(gateway).thenComposeAsync(call, loop);
    }

    void moveSlots(int from, int to, int target) {
        SlotMap before = settled.orElseThrow();
        settled = Optional.empty();
        call(caller -> caller.moveSlots(from, to, target));
        settled = Optional.of(before.assign(from, to, target));
    }

    /** Gives each shard's janitor a turn. */
    void tidy() {
        janitors.forEach(janitor -> loop.execute(janitor::run));
    }

    Desk desk(int node) {
        return desks.get(node);
    }

    VolumeFiles volumesOf(int shard) {
        return new VolumeFiles(new DirectoryStore(home), MemoryLedger.RULES.ledgerId(), shard);
    }

    Verification.Report verify() {
        return verify(false);
    }

    Verification.Report verify(boolean history) {
        Verification verification = new Verification(nodes.getFirst(), nodes.getFirst().peers, System.nanoTime(),
                history);
        verification.run();
        return verification.report();
    }

    @Override
    public void close() {
        desks.forEach(Desk::close);
        loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        nodes.forEach(node -> node.stores.forEach(DurableStore::close));
    }
}
