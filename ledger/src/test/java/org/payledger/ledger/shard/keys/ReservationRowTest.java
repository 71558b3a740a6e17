package org.payledger.ledger.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Transaction;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

/** A payment that was reserved and posted in one step has no row among the results, and must still never happen again. */
final class ReservationRowTest {
    private static final KeyHash KEY = new KeyHash(5, new Digest(1, 2));
    private static final Digest FINGERPRINT = new Digest(3, 4);
    private static final Operation.Payment PAYMENT = new Operation.Payment("ann", "shop", 10, 1, "USD", Metadata.NONE);

    private final MemoryStore store = new MemoryStore();
    private Shard shard = open();
    private long nowMicros = 1_800_000_000_000_000L;
    private final Reply.Paid paid;

    ReservationRowTest() {
        write(new Command.Create(new AccountDefinition("ann", AccountKind.CUSTOMER, "USD", 100, 0), List.of()));
        write(new Command.Create(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0), List.of()));
        paid = (Reply.Paid) write(new Command.ReserveKey(KEY, FINGERPRINT, 0, PAYMENT));
    }

    @Test
    void stepTwoIsAReplay() {
        assertThat(store.get(Table.RESULTS, RowKeys.result(paid.time(), KEY.digest()))).isNull();
        assertStepTwoIsAReplay();
    }

    @Test
    void theResultStaysWhenItsSlotHasLeftAndAfterARestart() {
        giveTheSlotAway();
        assertStepTwoIsAReplay();
        shard = open();
        assertStepTwoIsAReplay();
    }

    @Test
    void theResultOutlastsALaterReservationOfItsKey() {
        Move move = new Move(100, 101, 1, 0, nowMicros);
        long attempt = ((Reply.Expected) write(new Command.Expect(move, RowKeys.slot(move.to())))).attempt();
        write(new Command.Unpack(move,
                List.of(new Parcel.OfReservation(KEY, new KeyReservation(FINGERPRINT, 1, paid.time() + 1))),
                new Consignment(attempt, 0, null)));
        assertThat(write(new Command.ReserveKey(KEY, FINGERPRINT, 0, null))).isInstanceOfSatisfying(
                Reply.Reserved.class,
                reservation -> assertThat(reservation.shard()).isOne());
        assertStepTwoIsAReplay();
    }

    @Test
    void theSlotsNewOwnerIsToldOfTheReservationAfterAForcedQuorum() {
        giveTheSlotAway();
        SlotMap slots = SlotMap.even(1).assign(2, 3, 1).assign(KEY.slot(), KEY.slot() + 1, 1);
        assertThat(implied(new Doubt(1, 1, paid.time() - 1, slots, null)))
                .containsExactly(new Parcel.OfReservation(KEY, new KeyReservation(FINGERPRINT, 0, paid.time())));
        assertThat(implied(new Doubt(1, 1, paid.time(), slots, null))).isEmpty();
        assertThat(implied(new Doubt(2, 1, 0, slots, null))).isEmpty();
    }

    @Test
    void aSearchFindsEveryLaterReservationInHoweverManyPages() {
        write(new Command.Create(new AccountDefinition("bob", AccountKind.CUSTOMER, "USD", 100_000, 0), List.of()));
        long after = 0;
        for (int i = 0; i < 3_000; i++) {
            write(new Command.ReserveKey(new KeyHash(i * 37 % SlotMap.SLOTS, new Digest(i + 2, 0)), FINGERPRINT, 0,
                    new Operation.Payment("bob", "shop", 10, 1, "USD", Metadata.NONE)));
            if (i == 499) after = shard.clock();
        }
        assertThat(implied(new Doubt(0, 1, after, SlotMap.even(1), null))).hasSize(2_500);
    }

    private void assertStepTwoIsAReplay() {
        var stored = new Recorded(0, paid.position(), Transaction.CODEC.decode(store.read(paid.position())));
        assertThat(paid.recorded(0, KEY.prefix(), PAYMENT)).usingRecursiveComparison()
                .ignoringFields("transaction.entries.back").isEqualTo(stored);
        assertThat(write(new Command.Execute(KEY, paid.time(), PAYMENT, List.of(), List.of())))
                .isEqualTo(new Reply.Posted(stored, true));
    }

    private void giveTheSlotAway() {
        Move move = ((Reply.Moving) write(new Command.BeginMove(KEY.slot(), KEY.slot() + 1, 1))).move();
        write(new Command.Pack(move, new byte[0]));
        write(new Command.EndMove(move));
        assertThat(write(new Command.ReserveKey(KEY, FINGERPRINT, 0, null))).isEqualTo(new Reply.Moved(1));
    }

    private List<Parcel> implied(Doubt doubt) {
        List<Parcel> reservations = implied(doubt, false);
        assertThat(implied(doubt, true)).isEqualTo(reservations);
        return reservations;
    }

    private List<Parcel> implied(Doubt doubt, boolean skipsOld) {
        List<Parcel> reservations = new ArrayList<>();
        byte[] cursor = {};
        do {
            Reply.Parcels page = (Reply.Parcels) only(
                    shard.read(
                            frame(Frames.QUERIES, new Query.ImpliedReservations(doubt, nowMicros, cursor, skipsOld))));
            reservations.addAll(page.parcels());
            cursor = page.cursor();
        } while (cursor.length > 0);
        return reservations;
    }

    private Shard open() {
        return new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);
    }

    private Reply write(Command command) {
        nowMicros += 1000;
        shard.begin(nowMicros, new Stopwatch(1, nowMicros));
        Reply reply = only(shard.apply(frame(Frames.COMMANDS, command), true));
        shard.end();
        return reply;
    }

    private static <T> byte[] frame(Codec<T> codec, T call) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        codec.write(out, call);
        return Frames.finish(out, 0);
    }

    private static Reply only(byte[] replies) {
        Decoder in = new Decoder(replies);
        Frames.open(in);
        return Frames.REPLIES.decode(in);
    }
}
