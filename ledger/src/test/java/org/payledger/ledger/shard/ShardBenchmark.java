package org.payledger.ledger.shard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.FrameCheck;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.Store;

/**
 * Measures the time and allocation of a leader's work on each kind of call, from checking a frame to its replies. Its
 * arguments are the number of customers, and the frames of each kind in each of five rounds.
 */
public final class ShardBenchmark {
    public static final int CALLS = 1000;
    private static final int MERCHANTS = 40_000;
    /** The one slot of another shard, whose keys come here for their second step. */
    private static final int FOREIGN = SlotMap.SLOTS - 1;
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    public enum Kind {
        CREATE, ONE_STEP, RESERVATION, EXECUTE, NOTICE, BALANCE
    }

    public final long[] allocated = new long[Kind.values().length];
    private final long[] nanos = new long[Kind.values().length];
    private final SplittableRandom random = new SplittableRandom(1);
    private final Encoder out = new Encoder(1 << 16);
    private final Shard shard;
    private final int customers;
    private long nowMicros = 1_800_000_000_000_000L;

    public ShardBenchmark(Store store, int customers) {
        this.customers = customers;
        shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1).assign(FOREIGN, SlotMap.SLOTS, 1), store);
        for (int first = -MERCHANTS; first < customers; first += CALLS) {
            write(Kind.CREATE, IntStream.range(first, first + CALLS).mapToObj(i -> new Command.Create(i < 0
                    ? new AccountDefinition("merchant-" + ~i, AccountKind.MERCHANT, "USD", 0, 0)
                    : new AccountDefinition("customer-" + i, AccountKind.CUSTOMER, "USD", 1L << 40, 0), List.of()))
                    .toList());
        }
    }

    public static void main(String[] arguments) {
        int customers = Integer.parseInt(arguments[0]);
        new ShardBenchmark(new ThinStore(customers + MERCHANTS), customers).report(Integer.parseInt(arguments[1]));
    }

    void report(int frames) {
        for (int round = 0; round < 5; round++) {
            run(frames);
            for (Kind kind : List.of(Kind.values()).subList(1, nanos.length)) {
                System.out.printf("%s %d ns %d B   ", kind, nanos[kind.ordinal()] / frames / CALLS,
                        allocated[kind.ordinal()] / frames / CALLS);
            }
            System.out.println();
        }
    }

    /** Sends this many frames of each kind. */
    public void run(int frames) {
        Arrays.fill(nanos, 0);
        Arrays.fill(allocated, 0);
        for (int frame = 0; frame < frames; frame++) {
            List<Command.ReserveKey> reservations = reservations(true);
            confirm(reservations, write(Kind.ONE_STEP, reservations));
            List<Reply> reserved = write(Kind.RESERVATION, reservations(false));
            List<Command> executions = new ArrayList<>();
            for (int i = 0; i < CALLS; i++) {
                executions.add(new Command.Execute(
                        new KeyHash(FOREIGN, new Digest(random.nextLong(), random.nextLong() | FOREIGN)),
                        ((Reply.Reserved) reserved.get(i)).time(),
                        payment(), List.of(), List.of()));
            }
            write(Kind.EXECUTE, executions).forEach(ShardBenchmark::paid);
            Frames.start(out);
            for (int i = 0; i < CALLS; i++) {
                Frames.QUERIES.write(out, new Query.OutlineOf(payment().customer()));
            }
            measure(Kind.BALANCE);
        }
    }

    private void confirm(List<Command.ReserveKey> reservations, List<Reply> payments) {
        write(Kind.NOTICE, IntStream.range(0, CALLS).mapToObj(i -> {
            Reply.Paid paid = paid(payments.get(i));
            return new Command.Deliver(
                    TransactionId.of(0, paid.position(), paid.time(), reservations.get(i).key().prefix()),
                    Notice.of(Fact.SUCCEEDED), List.of());
        }).toList()).forEach(reply -> Checks.invariant(reply instanceof Reply.Ok, "a payment is confirmed", reply));
    }

    private static Reply.Paid paid(Reply reply) {
        return (Reply.Paid) reply;
    }

    private List<Command.ReserveKey> reservations(boolean withOperations) {
        return IntStream.range(0, CALLS).mapToObj(_ -> new Command.ReserveKey(
                new KeyHash(random.nextInt(FOREIGN), new Digest(random.nextLong(), random.nextLong())),
                new Digest(random.nextLong(), random.nextLong()), 0, withOperations ? payment() : null)).toList();
    }

    /** Customers are uniform, and merchants follow Zipf's law. */
    private Operation.Payment payment() {
        long amount = random.nextLong(100, 20_000);
        Operation.Payment payment = new Operation.Payment("customer-" + random.nextInt(customers),
                "merchant-" + ((int) Math.pow(MERCHANTS, random.nextDouble()) - 1), amount, 30 + amount * 29 / 1000,
                "USD", Metadata.NONE);
        boolean foreign = SlotMap.slotOf(payment.customer()) == FOREIGN
                || SlotMap.slotOf(payment.merchant()) == FOREIGN;
        return foreign ? payment() : payment;
    }

    private List<Reply> write(Kind kind, List<? extends Command> commands) {
        Frames.start(out);
        commands.forEach(command -> Frames.COMMANDS.write(out, command));
        return measure(kind);
    }

    private List<Reply> measure(Kind kind) {
        byte[] frame = Frames.finish(out, 0);
        nowMicros += 1000;
        allocated[kind.ordinal()] -= THREAD.getCurrentThreadAllocatedBytes();
        nanos[kind.ordinal()] -= THREAD.getCurrentThreadCpuTime();
        byte[] answer = kind == Kind.BALANCE
                ? read(frame)
                : apply(frame);
        nanos[kind.ordinal()] += THREAD.getCurrentThreadCpuTime();
        allocated[kind.ordinal()] += THREAD.getCurrentThreadAllocatedBytes();
        Decoder in = new Decoder(answer);
        Frames.open(in);
        return IntStream.range(0, CALLS).mapToObj(_ -> Frames.REPLIES.read(in)).toList();
    }

    private byte[] read(byte[] frame) {
        return shard.prefetcher().tryRead(frame) instanceof Reading.Answered(byte[] replies, _)
                ? replies
                : shard.read(frame);
    }

    private byte[] apply(byte[] frame) {
        FrameCheck.commands(frame);
        shard.prefetcher().prefetch(List.of(new Decoder(frame)), _ -> {});
        shard.begin(nowMicros, new Stopwatch(1, nowMicros));
        byte[] answer = shard.apply(new Decoder(frame), true, nowMicros);
        shard.end();
        return answer;
    }
}
