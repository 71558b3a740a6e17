package org.payledger.ledger.shard.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.ComparedQueries;
import org.payledger.ledger.shard.Reading;
import org.payledger.ledger.shard.Shard;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Stopwatch;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;

/** Two replicas copy a move's reservations. One of them still has expired rows. */
final class LiveReservationsTest {
    private static final long NOW = TimeUnit.DAYS.toMicros(20_000);
    private static final int ROWS = 60_000;

    private record Copy(List<Parcel> parcels, List<OptionalLong> hashes, List<byte[]> frames) {}

    private record Source(Shard shard, Move move) {}

    @Test
    void replicasWithTheSameLiveReservationsSendTheSamePages() {
        Copy tidy = copy(row -> row % 20 == 0, false);
        assertThat(tidy.parcels).filteredOn(Parcel.OfReservation.class::isInstance).hasSize(ROWS / 20);
        assertThat(tidy.hashes).allMatch(OptionalLong::isPresent);
        Copy untidy = copy(row -> row % 20 == 0, true);
        assertThat(untidy.parcels).isEqualTo(tidy.parcels);
        assertThat(untidy.hashes).isEqualTo(tidy.hashes);
    }

    @Test
    void aPageThatEndsAmongExpiredRowsIsComparedAndLosesNoReservation() {
        Copy untidy = copy(row -> row % 100 == 0, true);
        assertThat(untidy.hashes).allMatch(OptionalLong::isPresent);
        assertThat(untidy.parcels).isEqualTo(copy(row -> row % 100 == 0, false).parcels);
        assertThat(untidy.hashes).as("what a replica with no expired rows says")
                .isEqualTo(hashes(untidy.frames, row -> row % 100 == 0));
        assertThat(untidy.hashes.getFirst()).as("what one says that has a further reservation")
                .isNotEqualTo(hashes(untidy.frames, row -> row % 100 == 0 || row == 7).getFirst());
    }

    private static List<OptionalLong> hashes(List<byte[]> frames, IntPredicate isLive) {
        Shard shard = source(isLive, false).shard;
        return frames.stream().map(frame -> ComparedQueries.all(frame).hash(shard.answer(frame))).toList();
    }

    private static Source source(IntPredicate isLive, boolean keepsExpired) {
        MemoryStore store = new MemoryStore();
        Shard shard = new Shard(0, LedgerRules.defaults(1), SlotMap.even(1), store);
        shard.begin(NOW, new Stopwatch(1, 0));
        shard.end();
        long passed = TimeUnit.DAYS.toMicros(40);
        shard.begin(NOW + passed, new Stopwatch(1, passed));
        shard.apply(frame(Frames.COMMANDS, new Command.ForgetKeys(NOW + 1)), false);
        byte[] begun = shard.apply(frame(Frames.COMMANDS, new Command.BeginMove(0, SlotMap.SLOTS / 2, 1)), true);
        shard.end();
        Move move = ((Reply.Moving) first(begun)).move();
        for (int row = 0; row < ROWS; row++) {
            KeyReservation reservation = new KeyReservation(new Digest(1, 2), 0,
                    isLive.test(row) ? shard.clock() : NOW);
            if (isLive.test(row) || keepsExpired) {
                store.put(Table.CLAIMS, RowKeys.key(new KeyHash(row / 100, new Digest(row, 0))),
                        ReservationRow.CODEC.encode(new ReservationRow(reservation, 0)));
            }
        }
        return new Source(shard, move);
    }

    /** Asks again as a leader does, if a page was cut short. */
    private static Copy copy(IntPredicate isLive, boolean keepsExpired) {
        Source source = source(isLive, keepsExpired);
        Copy copy = new Copy(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        byte[] cursor = {};
        do {
            byte[] query = frame(Frames.QUERIES, new Query.Reservations(source.move, cursor));
            Reading.Cut cut = source.shard.answer(query).cut();
            if (cut != null) query = Frames.fixed(query, cut.queries(), cut.steps());
            var answer = source.shard.answer(query);
            copy.frames.add(query);
            var page = (Reply.Parcels) first(answer.replies());
            copy.parcels.addAll(page.parcels());
            copy.hashes.add(ComparedQueries.all(query).hash(answer));
            cursor = page.cursor();
        } while (cursor.length > 0);
        return copy;
    }

    private static Reply first(byte[] replies) {
        Decoder in = new Decoder(replies);
        Frames.open(in);
        return Frames.REPLIES.read(in);
    }

    private static <T> byte[] frame(Codec<T> codec, T call) {
        Encoder out = new Encoder(64);
        Frames.start(out);
        codec.write(out, call);
        return Frames.finish(out, 0);
    }
}
