import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.*;
import org.payledger.ledger.protocol.*;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.storage.DurableStore;
import org.payledger.storage.lsm.LsmStorage;

/**
 * Times one replica whose entries several threads apply. Each lane is a real shard on a real store. An entry has two
 * phases with a barrier after each: every lane claims its keys, and then executes its payers' payments and their success
 * notices. One lane needs one phase. Frames are made beforehand, so routing calls to lanes is free, and nothing is flushed.
 *
 * <pre>java --enable-native-access=ALL-UNNAMED -cp 'tools/target/lib/*' journal/trials/lanes/Lanes.java SCRATCH 1,2,4 100,1000</pre>
 */
public final class Lanes {
    static final int PAYMENTS = 300_000, CUSTOMERS = 200_000, MERCHANTS = 40_000, FOREIGN = SlotMap.SLOTS - 1;
    static Path scratch;

    static final class Lane implements AutoCloseable {
        final DurableStore store;
        final Shard shard;
        long now = 1_800_000_000_000_000L;

        Lane(LsmStorage storage) throws Exception {
            store = storage.open(Files.createTempDirectory(scratch, "lane"));
            shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1).assign(FOREIGN, SlotMap.SLOTS, 1), store);
        }

        byte[] apply(byte[] frame) {
            now += 100;
            shard.prefetcher().prefetch(List.of(new Decoder(frame)), _ -> {});
            shard.begin(now, new Stopwatch(1, now));
            byte[] answer = shard.apply(new Decoder(frame), true, now);
            shard.end();
            return answer;
        }

        @Override
        public void close() {
            store.close();
        }
    }

    /** A lane's frames, found by applying them once. A replay must end with the same digest. */
    static final class Script {
        final List<byte[]> setUp = new ArrayList<>(), phases = new ArrayList<>();
        final SplittableRandom random = new SplittableRandom();
        final int customers;
        long digest;

        Script(LsmStorage storage, int lanes, int perEntry) {
            customers = CUSTOMERS / lanes;
            try (Lane lane = new Lane(storage)) {
                for (int first = -MERCHANTS; first < customers; first += 1000) {
                    send(lane, setUp, IntStream.range(first, first + 1000).mapToObj(i -> (Command) new Command.Create(i < 0
                            ? new AccountDefinition("merchant-" + ~i, AccountKind.MERCHANT, "USD", 0, 0)
                            : new AccountDefinition("customer-" + i, AccountKind.CUSTOMER, "USD", 1L << 40, 0), List.of()))
                            .toList());
                }
                List<Command> notices = List.of();
                for (int entry = 0; entry < PAYMENTS / perEntry; entry++) {
                    // Lanes get uneven shares of an entry, as they would by hash.
                    int claims = share(perEntry, lanes), payments = share(perEntry, lanes);
                    List<Command> second = new ArrayList<>();
                    List<KeyHash> keys = new ArrayList<>();
                    if (lanes > 1) send(lane, phases, IntStream.range(0, claims).mapToObj(_ -> claim(ownKey(), null)).toList());
                    for (int i = 0; i < payments; i++) {
                        keys.add(lanes == 1 ? ownKey()
                                : new KeyHash(FOREIGN, new Digest(random.nextLong(), random.nextLong() | FOREIGN)));
                        second.add(lanes == 1 ? claim(keys.getLast(), payment())
                                : new Command.Execute(keys.getLast(), lane.now, payment(), List.of(), List.of()));
                    }
                    second.addAll(notices);
                    List<Reply> replies = send(lane, phases, second);
                    if (!replies.stream().skip(payments).allMatch(Reply.Ok.class::isInstance)) throw new AssertionError(replies);
                    notices = IntStream.range(0, payments).mapToObj(i -> {
                        Reply.Paid paid = (Reply.Paid) replies.get(i);
                        return (Command) new Command.Deliver(TransactionId.of(0, paid.position(), paid.time(), keys.get(i).prefix()),
                                Notice.of(Fact.SUCCEEDED), List.of());
                    }).toList();
                }
                digest = lane.shard.digest();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        }

        int share(int calls, int lanes) {
            return (int) random.ints(calls, 0, lanes).filter(lane -> lane == 0).count();
        }

        KeyHash ownKey() {
            return new KeyHash(random.nextInt(FOREIGN), new Digest(random.nextLong(), random.nextLong()));
        }

        Command claim(KeyHash key, Order order) {
            return new Command.ClaimKey(key, new Digest(random.nextLong(), random.nextLong()), 0, order);
        }

        Order.Payment payment() {
            long amount = random.nextLong(100, 20_000);
            var payment = new Order.Payment("customer-" + random.nextInt(customers),
                    "merchant-" + ((int) Math.pow(MERCHANTS, random.nextDouble()) - 1), amount, 30, "USD", Metadata.NONE);
            return SlotMap.slotOf(payment.customer()) == FOREIGN || SlotMap.slotOf(payment.merchant()) == FOREIGN ? payment() : payment;
        }

        static List<Reply> send(Lane lane, List<byte[]> kept, List<Command> commands) {
            Encoder out = new Encoder(1 << 12);
            Frames.start(out);
            commands.forEach(command -> Frames.COMMANDS.write(out, command));
            kept.add(Frames.finish(out, 0));
            Decoder in = new Decoder(lane.apply(kept.getLast()));
            Frames.open(in);
            return commands.stream().map(_ -> Frames.REPLIES.read(in)).toList();
        }
    }

    /** Returns the wall nanoseconds for a payment and its notice. */
    static long replay(LsmStorage storage, List<Script> scripts, boolean spins) throws Exception {
        Phaser barrier = new Phaser(scripts.size());
        AtomicInteger whole = new AtomicInteger();
        long[] nanos = new long[1];
        List<Thread> threads = scripts.stream().map(script -> Thread.ofPlatform().start(() -> {
            try (Lane lane = new Lane(storage)) {
                script.setUp.forEach(lane::apply);
                barrier.arriveAndAwaitAdvance();
                long start = System.nanoTime();
                for (byte[] frame : script.phases) {
                    lane.apply(frame);
                    if (!spins) barrier.arriveAndAwaitAdvance();
                    else for (int phase = barrier.arrive(); barrier.getPhase() == phase;) Thread.onSpinWait();
                }
                nanos[0] = System.nanoTime() - start;
                if (lane.shard.digest() == script.digest) whole.incrementAndGet();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        })).toList();
        for (Thread thread : threads) thread.join();
        if (whole.get() != scripts.size()) throw new AssertionError("a replay differs");
        return nanos[0] / PAYMENTS;
    }

    public static void main(String[] arguments) throws Exception {
        scratch = Path.of(arguments[0]);
        LsmStorage storage = new LsmStorage(8L << 30, 1L << 30, new Random());
        for (String size : arguments[2].split(",")) {
            for (String count : arguments[1].split(",")) {
                int lanes = Integer.parseInt(count);
                List<Script> scripts = IntStream.range(0, lanes).parallel()
                        .mapToObj(_ -> new Script(storage, lanes, Integer.parseInt(size))).toList();
                List<Long> sleeping = new ArrayList<>(), spinning = new ArrayList<>();
                for (int run = 0; run < 3; run++) {
                    sleeping.add(replay(storage, scripts, false));
                    if (lanes > 1) spinning.add(replay(storage, scripts, true));
                }
                System.out.println(size + " an entry, " + lanes + " lanes: ns sleeping " + sleeping + ", spinning " + spinning);
            }
        }
    }
}
