package org.payledger.ledger.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.ShortRecords;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.flat.FrameCheck;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;

/** What a shard reads and writes in place must be what the records say, whatever it remembers. */
final class ShortFormsTest {
    private static final Metadata LABELS = new Metadata(List.of(new Metadata.Label("order", "é".repeat(80))));

    private final Shard warm = open(new MemoryStore());
    private final MemoryStore restarted = new MemoryStore();
    private long now = 1_800_000_000_000_000L;

    ShortFormsTest() {
        apply(new Command.Create(new AccountDefinition("ann", AccountKind.CUSTOMER, "EUR", 90_000, 7), List.of()));
        apply(new Command.Create(new AccountDefinition("shop", AccountKind.MERCHANT, "EUR", 0, 0), List.of()));
    }

    @Test
    void aPaymentAndItsSuccessAreReadBackInFull() {
        pay(1, 0);
        TransactionId id = pay(2, 30);
        apply(success(id));
        List<Recorded> timeline = ((Reply.Transactions) read(
                new Query.Timeline(id, new Query.Timeline.Rest(0, 0, 100)))).transactions();
        Recorded payment = timeline.getFirst();
        assertThat(payment.id()).isEqualTo(id);
        assertThat(payment.cause()).isEqualTo(new Cause.Payment(LABELS, null));
        assertThat(payment.entries()).containsExactly(new Entry("ann", "EUR", -100, 1), new Entry("shop", "EUR", 70, 1),
                new Entry("fees:EUR", "EUR", 30, 0));
        Cause.Notification notification = (Cause.Notification) timeline.getLast().cause();
        assertThat(notification.fact()).isEqualTo(Fact.SUCCEEDED);
        assertThat(timeline.getLast().resolve(notification.payment())).isEqualTo(id);

        for (Query query : List.of(new Query.Find(id), new Query.FindKey(key(2), 0))) {
            Reply.Found found = (Reply.Found) read(query);
            assertThat(found.tracked().recorded()).isEqualTo(payment);
            assertThat(found.tracked().facts()).isEqualTo(Facts.SUCCEEDED);
        }
        assertThat(apply(reservation(2, 30))).isEqualTo(new Reply.Posted(payment, true));
        assertThat(((Reply.Found) read(new Query.Find(timeline.getLast().id()))).tracked().recorded())
                .isEqualTo(timeline.getLast());
    }

    @Test
    void aReplicaThatRemembersPendingPaymentsDoesWhatOneDoesThatHasJustStarted() {
        List<TransactionId> ids = new ArrayList<>();
        for (int i = 1; i <= 100; i++) {
            ids.add(pay(i, 3));
            TransactionId id = ids.get(i * 7 % ids.size());
            if (i % 5 == 0) apply(new Command.Deliver(ids.getLast(), Notice.of(Fact.FAILED), List.of()));
            apply(success(new TransactionId(0, id.position(), id.stamp() + 1, id.keyPrefix())));
            apply(success(new TransactionId(0, id.position() + 64, id.stamp(), id.keyPrefix())));
            apply(success(new TransactionId(0, id.position(), id.stamp(), id.keyPrefix() + 1)));
            assertThat(apply(success(id))).isEqualTo(Reply.OK);
            if (i % 2 == 0) apply(success(ids.getLast()));
            if (i % 4 == 0) apply(success(ids.getLast()));
        }
        assertThat(warm.digest()).isEqualTo(open(restarted).digest());
    }

    @Test
    void aPaymentWithAnActorKeepsItsShortFormAndSoDoesItsSuccess() {
        var reservation = (Command.ReserveKey) reservation(1, 3);
        var actor = new Actor(-7);
        var named = new Command.ReserveKey(reservation.key(), reservation.fingerprint(), 0, reservation.operation(),
                actor);
        assertThat(FrameCheck.commands(frame(Frames.COMMANDS, named))).isEqualTo(8);
        Reply.Paid paid = (Reply.Paid) apply(named);
        TransactionId id = TransactionId.of(0, paid.position(), paid.time(), key(1).prefix());
        TransactionId plain = pay(2, 3);
        apply(success(id));

        assertThat(restarted.read(id.position())).hasSize(restarted.read(plain.position()).length + Long.BYTES);
        assertThat(restarted.read(restarted.lastPosition())).startsWith((byte) ShortRecords.SUCCESS);
        Recorded found = ((Reply.Found) read(new Query.Find(id))).tracked().recorded();
        assertThat(found.time()).isEqualTo(paid.time());
        assertThat(found.transaction().actor()).isEqualTo(actor);
        assertThat(Transaction.CODEC.decode(Transaction.CODEC.encode(found.transaction())))
                .isEqualTo(found.transaction());
        assertThat(apply(reservation)).isEqualTo(new Reply.Posted(found, true));
    }

    @Test
    void aChangeOfARegisterThatIsDeliveredAgainOrLosesItsRaceLogsNothing() {
        List<Act> acts = List.of(new Act(new Actor(1), "api_key.create", "key_1"));
        long before = restarted.lastPosition();
        assertThat(List.of(1, 1, 2)).map(value -> apply(new Command.SetRegister("r", 0, new byte[value], acts)))
                .hasExactlyElementsOfTypes(Reply.Value.class, Reply.Value.class, Reply.Absent.class);
        assertThat(restarted.lastPosition()).isEqualTo(before + 1);
    }

    @Test
    void anOutlineThatIsWrittenInPlaceIsThatOfItsHome() {
        pay(1, 3);
        assertThat(((Reply.Outlined) read(new Query.OutlineOf("ann"))).outline()).usingRecursiveComparison()
                .isEqualTo(Outline.of(((Reply.OneHome) read(new Query.HomeOf("ann", 0))).view(), Exact.ZERO));
    }

    @Test
    void aSuccessForNoPossiblePositionIsNotLogged() {
        byte[] frame = frame(Frames.COMMANDS, success(new TransactionId(0, 1, 0)));
        // The position follows the frame's header, the command's tag and the shard.
        frame[Long.BYTES + 3] = 0;
        assertThatThrownBy(() -> FrameCheck.commands(frame)).isInstanceOf(MalformedException.class);
    }

    private static Shard open(MemoryStore store) {
        return new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);
    }

    private static KeyHash key(int number) {
        return new KeyHash(number, new Digest(number * 0x1234_5678_9ABCL, number));
    }

    private static Command reservation(int number, long fee) {
        return new Command.ReserveKey(key(number), new Digest(1, 2), 0,
                new Operation.Payment("ann", "shop", 100, fee, "EUR", LABELS));
    }

    private TransactionId pay(int number, long fee) {
        Reply.Paid paid = (Reply.Paid) apply(reservation(number, fee));
        return TransactionId.of(0, paid.position(), paid.time(), key(number).prefix());
    }

    private static Command success(TransactionId id) {
        return new Command.Deliver(id, Notice.of(Fact.SUCCEEDED), List.of());
    }

    private Reply apply(Command command) {
        now++;
        List<byte[]> replies = new ArrayList<>();
        for (Shard shard : List.of(warm, open(restarted))) {
            shard.begin(now, new Stopwatch(1, now));
            replies.add(shard.apply(frame(Frames.COMMANDS, command), true));
            shard.end();
        }
        assertThat(replies.getFirst()).isEqualTo(replies.getLast());
        return only(replies.getFirst());
    }

    private Reply read(Query query) {
        return only(warm.read(frame(Frames.QUERIES, query)));
    }

    private static <T> byte[] frame(Codec<T> codec, T message) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        codec.write(out, message);
        return Frames.finish(out, 0);
    }

    private static Reply only(byte[] replies) {
        Decoder in = new Decoder(replies);
        Frames.open(in);
        return Frames.REPLIES.decode(in);
    }
}
