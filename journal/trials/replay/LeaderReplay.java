package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.stream.IntStream;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.*;
import org.payledger.ledger.protocol.*;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.state.*;
import org.payledger.ledger.store.*;
import org.payledger.storage.DurableStore;
import org.payledger.storage.StoreView;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.LsmStorage;

/**
 * Times a leader on one thread: naming rows, applying with replies, flushes and merges, and the audit. It prints
 * nanoseconds for a payment, and a hash of the journal's chain and all balances, which two builds with the same rules must share.
 * As on a busy node, flushes run an audit's round late.
 *
 * <pre>java ... org.payledger.server.audit.LeaderReplay SCRATCH batched|mix MILLIONS</pre>
 */
public final class LeaderReplay {
    static final String[] KINDS = {"one-step", "claim", "execution", "success", "refund"};
    static final int RING = 1 << 20;
    static final long[] applying = new long[5], calls = new long[5], positions = new long[RING], times = new long[RING], prefixes = new long[RING];
    static final java.lang.management.ThreadMXBean THREADS = java.lang.management.ManagementFactory.getThreadMXBean();
    static final Queue<Runnable> due = new ArrayDeque<>();
    static long now = 1_800_000_000_000_000L, naming, auditing, background, logged, paid;
    static Shard shard;
    static DurableStore store;

    /** The thread's time, less that of flushes and merges. */
    static long cpu() {
        return THREADS.getCurrentThreadCpuTime() - background;
    }

    static void work() {
        long start = cpu();
        for (Runnable job; (job = due.poll()) != null;) job.run();
        background += cpu() - start;
    }

    static byte[][] names(String prefix, int count, int own) {
        return IntStream.iterate(0, i -> i + 1).mapToObj(i -> prefix + i).filter(id -> SlotMap.slotOf(id) < own).limit(count)
                .map(id -> id.getBytes(UTF_8)).toArray(byte[][]::new);
    }

    static void apply(byte[]... frames) {
        List<Decoder> all = Arrays.stream(frames).filter(Objects::nonNull).map(Decoder::new).toList();
        long start = cpu();
        // A node's worker would make these reads. They count as naming.
        var cold = shard.prefetcher().prefetch(all, copy -> copy.begin(now, new Stopwatch(1, now)));
        if (cold != null) store.fetch(cold, () -> {});
        naming -= start - (start = cpu());
        shard.begin(now, new Stopwatch(1, now));
        for (int kind = 0; kind < frames.length; kind++) {
            if (frames[kind] == null) continue;
            logged += frames[kind].length;
            shard.apply(new Decoder(frames[kind]), true, now + kind);
            applying[kind] -= start - (start = cpu());
        }
        shard.end();
        applying[0] += cpu() - start;
    }

    public static void main(String[] arguments) throws Exception {
        boolean mix = arguments[1].equals("mix");
        int shards = mix ? 3 : 1, own = SlotMap.SLOTS / shards, perEntry = mix ? 240 : 2000, rate = mix ? 70_000 : 100_000;
        Path scratch = Files.createTempDirectory(Path.of(arguments[0]), "replay");
        store = new LsmStorage(1L << 30, 1L << 30, new Random()).openWithWorkers(scratch.resolve("store"), due::add);
        SlotMap map = SlotMap.even(shards);
        for (String builtIn : List.of(Accounts.fees("USD"), Accounts.funding("USD"), Accounts.disputes("USD")))
            map = map.assign(SlotMap.slotOf(builtIn), SlotMap.slotOf(builtIn) + 1, 0);
        LedgerRules rules = LedgerRules.defaults(1);
        shard = new Shard(0, rules, map, store);
        byte[][] customers = names("b1x9k2-c", mix ? 200_000 / 3 : 1_000_000, own), merchants = names("b1x9k2-m", mix ? 5000 : 40_000, own);
        Encoder out = new Encoder(1 << 16), order = new Encoder(128), spare = new Encoder(0);
        for (byte[][] ids : List.of(customers, merchants)) {
            for (int from = 0; from < ids.length; from += 2000, now += 1000) {
                Frames.start(out);
                for (int i = from; i < Math.min(ids.length, from + 2000); i++)
                    Frames.COMMANDS.write(out, new Command.Create(new AccountDefinition(new String(ids[i], UTF_8),
                            ids == customers ? AccountKind.CUSTOMER : AccountKind.MERCHANT, "USD", ids == customers ? 1L << 40 : 0, 0), List.of()));
                apply(Frames.finish(out, 0));
            }
        }
        Findings findings = new Findings(0, 0, new Ids(rules));
        JournalReader reader = new JournalReader(findings, store);
        spare = shard.takeReplacedRows(spare, 48 << 20).rows();
        var random = new SplittableRandom(1);
        List<byte[]> retries = new ArrayList<>();
        byte[] text = new byte[64];
        long warm = 1_200_000, end = warm + 1_000_000L * Integer.parseInt(arguments[2]), audited = 0, checkpoints = 0, confirmed = 0, refunded = 0;
        while (paid < end) {
            if (paid == warm) {
                naming = auditing = background = 0;
                Arrays.fill(applying, 0);
                Arrays.fill(calls, 0);
            }
            now += 1_000_000L * perEntry / rate;
            long before = paid;
            byte[][] frames = new byte[5][];
            for (int kind = 0; kind < (mix ? 3 : 1); kind++) {
                Frames.start(out);
                for (int call = kind == 0 ? perEntry / shards : perEntry - perEntry / shards; call > 0; call--, calls[kind]++) {
                    int slot = kind < 2 ? random.nextInt(own) : random.nextInt(own + 1, SlotMap.SLOTS);
                    long high = random.nextLong(), low = random.nextLong() * SlotMap.SLOTS + slot;
                    order.truncate(0);
                    if (kind != 1) {
                        byte[] payer = customers[random.nextInt(customers.length)], payee = merchants[(int) Math.pow(merchants.length, random.nextDouble()) - 1];
                        System.arraycopy(payer, 0, text, 0, payer.length);
                        System.arraycopy(payee, 0, text, 32, payee.length);
                        CommandWriter.payment(order, text, 0, payer.length, 32, payee.length, random.nextLong(1000, 20_000), 30, "USD", Metadata.NONE);
                        prefixes[(int) paid++ % RING] = KeyHash.prefix(slot, high);
                    }
                    if (kind < 2) CommandWriter.claim(out, slot, high, low, random.nextLong(), random.nextLong(), kind, order.array(), 0, order.size(), 7);
                    else CommandWriter.execute(out, slot, high, low, now - 5000 - call / 50, order.array(), 0, order.size(), List.of(), 7);
                }
                frames[kind] = Frames.finish(out, 0);
                if (before / perEntry % 500 == 0) retries.add(frames[kind]);
            }
            // A success follows its payment by a second, and one payment in twenty has a refund after three.
            for (int kind = 3; mix && kind < 5; kind++) {
                Frames.start(out);
                for (; kind == 3 ? confirmed < before - rate : refunded < before - 3 * rate; calls[kind]++) {
                    int i = (int) (kind == 3 ? confirmed++ ^ 37 : (refunded += 20) - random.nextInt(20)) % RING;
                    Frames.COMMANDS.write(out, new Command.Deliver(TransactionId.of(0, positions[i], times[i], prefixes[i]),
                            new Notice.Plain(kind == 3 ? Fact.SUCCEEDED : new Fact(Fact.Type.REFUND_SUCCEEDED, "re_" + refunded, 500), now / 1_000_000), List.of()));
                }
                frames[kind] = Frames.finish(out, 0);
            }
            long last = store.lastPosition();
            apply(frames);
            if (store.read(last + 1)[0] != ShortRecords.PAYMENT) last++;
            if (store.read(last + perEntry)[0] != ShortRecords.PAYMENT) throw new IllegalStateException("a payment was not made");
            for (long i = before; i < paid; i++) {
                positions[(int) i % RING] = ++last;
                times[(int) i % RING] = shard.clock();
            }
            boolean checkpoint = logged > 96 << 20 || paid == warm || paid >= end;
            if (paid - audited >= (mix ? rate : 3 * rate) || checkpoint) {
                audited = paid;
                auditing -= cpu();
                try (StoreView view = store.view()) {
                    HotReader hot = new HotReader(view);
                    var notes = shard.takeReplacedRows(spare, 48 << 20);
                    Interval interval = new Interval(notes, findings);
                    reader.readTo(hot, Long.MAX_VALUE, interval.sink());
                    interval.check(hot, new Rights(null, findings, false));
                    spare = notes.rows();
                }
                auditing += cpu();
                work();
            }
            if (checkpoint) {
                logged = 0;
                Disk.deleteTree(scratch.resolve("checkpoint"));
                store.checkpoint(++checkpoints, scratch.resolve("checkpoint"));
                if (paid == warm || paid >= end) work();
            }
        }
        long n = paid - warm, applied = Arrays.stream(applying).sum();
        String line = String.format("%s all %d = name %d + apply %d + store %d + audit %d ;", arguments[1],
                (naming + applied + background + auditing) / n, naming / n, applied / n, background / n, auditing / n);
        for (int kind = 0; kind < 5; kind++) {
            if (calls[kind] > 0) line += " " + KINDS[kind] + " " + applying[kind] / calls[kind];
        }
        long hash = Arrays.hashCode(Header.read(store).chain()), records = store.lastPosition();
        for (byte[][] ids : List.of(customers, merchants))
            for (byte[] id : ids) hash = 31 * hash + Arrays.hashCode(store.get(Table.ACCOUNTS, RowKeys.account(new String(id, UTF_8))));
        for (byte[] frame : retries) apply(frame);
        System.out.printf("%s ; %d records, %d paid twice, %d findings, hash %x%n", line, records, store.lastPosition() - records, findings.all().size(), hash);
        store.close();
        Disk.deleteTree(scratch);
    }
}
