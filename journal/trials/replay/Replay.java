import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.IntStream;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.*;
import org.payledger.ledger.protocol.*;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.storage.DurableStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.LsmStorage;

/**
 * Times a follower of one shard in six, with its flushes, merges and checkpoints on the same thread. It prints that thread's
 * nanoseconds for a payment, and the shard's digest, which must be the same for two builds with the same rules.
 *
 * <pre>java --enable-native-access=ALL-UNNAMED -cp 'tools/target/lib/*' journal/trials/replay/Replay.java SCRATCH MILLIONS</pre>
 */
public final class Replay {
    static final int SHARDS = 6, PER_ENTRY = 250, OWN = SlotMap.SLOTS / SHARDS;
    static long now = 1_800_000_000_000_000L, applying, saving;
    static Shard shard;

    static List<String> names(String prefix, int count) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> prefix + i).filter(id -> SlotMap.slotOf(id) < OWN).limit(count).toList();
    }

    static void writeOrder(Encoder order, String customer, String merchant, long amount) {
        order.truncate(0);
        CommandWriter.payment(order, (customer + merchant).getBytes(UTF_8), 0, customer.length(), customer.length(),
                merchant.length(), amount, 30, "USD", Metadata.NONE);
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static void apply(byte[] frame) {
        applying -= cpu();
        now += 1500;
        shard.prefetcher().prefetch(List.of(new Decoder(frame)), _ -> {});
        shard.begin(now, new Stopwatch(1, now));
        shard.apply(new Decoder(frame), false, now);
        shard.end();
        applying += cpu();
    }

    public static void main(String[] arguments) throws Exception {
        Path scratch = Files.createTempDirectory(Path.of(arguments[0]), "replay");
        DurableStore store = new LsmStorage((8L << 30) / SHARDS, 1L << 30, new Random()).open(scratch.resolve("store"));
        SlotMap map = SlotMap.even(SHARDS);
        for (String builtIn : List.of(Accounts.fees("USD"), Accounts.funding("USD")))
            map = map.assign(SlotMap.slotOf(builtIn), SlotMap.slotOf(builtIn) + 1, 0);
        shard = new Shard(0, LedgerRules.defaults(1), map, store);
        List<String> customers = names("b1x9k2-c", 200_000 / SHARDS), merchants = names("b1x9k2-m", 5000);
        Encoder out = new Encoder(1 << 16), order = new Encoder(128), notes = new Encoder(0);
        Frames.start(out);
        customers.forEach(id -> Frames.COMMANDS.write(out,
                new Command.Create(new AccountDefinition(id, AccountKind.CUSTOMER, "USD", 1L << 40, 0), List.of())));
        merchants.forEach(id -> Frames.COMMANDS.write(out,
                new Command.Create(new AccountDefinition(id, AccountKind.MERCHANT, "USD", 0, 0), List.of())));
        apply(Frames.finish(out, 0));
        var random = new SplittableRandom(1);
        int millions = Integer.parseInt(arguments[1]);
        for (int million = -1; million < millions; million++) {
            if (million == 0) applying = saving = 0;
            for (int entry = 0; entry < 1_000_000 / PER_ENTRY; entry++) {
                Frames.start(out);
                for (int call = 0; call < 2 * PER_ENTRY; call++) {
                    boolean claims = call < PER_ENTRY, together = random.nextInt(SHARDS) == 0;
                    if (!claims || together) writeOrder(order, customers.get(random.nextInt(customers.size())),
                            merchants.get((int) Math.pow(merchants.size(), random.nextDouble()) - 1), random.nextLong(100, 20_000));
                    int slot = claims ? random.nextInt(OWN) : random.nextInt(OWN + 1, SlotMap.SLOTS);
                    long high = random.nextLong(), low = random.nextLong() * SlotMap.SLOTS + slot;
                    if (claims) {
                        CommandWriter.claim(out, slot, high, low, random.nextLong(), random.nextLong(), together ? 0 : 1,
                                order.array(), 0, together ? order.size() : 0, 0);
                    } else if (!together) {
                        CommandWriter.execute(out, slot, high, low, now - call / 50, order.array(), 0, order.size(), List.of(), 0);
                    }
                }
                apply(Frames.finish(out, 0));
                if (entry % 250 == 0) notes = shard.takeReplacedRows(notes, 48 << 20).rows();
                // In a node, the shard's own objects are old.
                if (entry == 100 && million < 0) System.gc();
            }
            saving -= cpu();
            store.checkpoint(million + 3, scratch.resolve("checkpoint" + million)).join();
            saving += cpu();
        }
        System.out.printf("applying %d + checkpoints %d = %d ns; %d records, digest %x%n", applying / millions / 1_000_000,
                saving / millions / 1_000_000, (applying + saving) / millions / 1_000_000, store.lastPosition(), shard.digest());
        store.close();
        Disk.deleteTree(scratch);
    }
}
