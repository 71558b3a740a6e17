package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** A shard's clock and running figures. */
public final class Header {
    /** The format of the rows up to {@link RuleVersion#V0_4}. After that it is the number of the rules. */
    private static final int FORMAT = 2;
    /** A later kind is stored only once it has been counted, so that older logs make the header that they first made. */
    private static final int FIRST_CASE_KINDS = 5;
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);
    private static final Codec<Ageing.Stored> AGEING = Codec.of(Ageing.Stored.class);

    /**
     * The header as it is stored, after one byte that gives the version of all of the shard's rows. From version 2,
     * {@link Ageing.Stored} follows it, and then the hash of all writes under {@link RuleVersion#V0_4} or later, if any.
     * The last is {@link Ageing#floor}, if there is one.
     */
    public record Stored(long clock, byte[] chain, long sealPosition, long sealTime, long overduePosition,
            long parkedKeys, List<Long> openCases, List<Total> totals) {}

    private record Tail(Ageing.Stored ageing, long written, long floor) {}

    public long clock;
    public byte[] chain;
    public long sealPosition;
    public long sealTime;
    public long overduePosition;
    public long parkedKeys;
    /** The rules of the latest log entry. Those before V0_4 are not stored, so no read may depend on them. */
    public RuleVersion ruleVersion;
    public final Ageing ageing;
    /** That of the present log entry. It is not stored. */
    public final Allowance allowance = new Allowance();
    /** The sums of the stored balances. */
    public final CurrencyTotals totals = new CurrencyTotals();

    private final List<Long> openCases;
    private final GuardedStore store;
    private final Encoder out = new Encoder(128);
    private long written;

    public Header(GuardedStore store, LedgerRules rules) {
        this.store = store;
        Stored stored = read(store);
        ruleVersion = rulesOf(store.get(Table.REGISTERS, RowKeys.HEADER));
        Tail tail = readTail(store);
        ageing = new Ageing(rules, tail.ageing, tail.floor, ruleVersion);
        written = tail.written;
        clock = stored.clock;
        chain = stored.chain;
        sealPosition = stored.sealPosition;
        sealTime = stored.sealTime;
        overduePosition = stored.overduePosition;
        parkedKeys = stored.parkedKeys;
        openCases = new ArrayList<>(stored.openCases);
        stored.totals.forEach(total -> totals.add(total.currency(), total.net()));
    }

    public static Stored read(StoreReader store) {
        byte[] bytes = store.get(Table.REGISTERS, RowKeys.HEADER);
        if (bytes == null) {
            return new Stored(0, new byte[32], 0, 0, 0, 0, Collections.nCopies(FIRST_CASE_KINDS, 0L),
                    List.of());
        }
        rulesOf(bytes);
        return CODEC.read(new Decoder(bytes, 1, bytes.length - 1));
    }

    /** The rules of the last log entry, as far as they are stored. */
    public static RuleVersion rulesIn(StoreReader store) {
        return rulesOf(store.get(Table.REGISTERS, RowKeys.HEADER));
    }

    /** Throws unless this release can read the rows that a stored header belongs to. */
    private static RuleVersion rulesOf(byte @Nullable [] header) {
        int format = header == null ? FORMAT : new Decoder(header).readByte();
        if (format > RuleVersion.V0_4.number()) return RuleVersion.numbered(format, "a shard's data");
        if (format < 1 || format > FORMAT) throw new MalformedException("the shard's data has format " + format);
        return RuleVersion.V0_4;
    }

    /** A reservation earlier than this time is forgotten, and may have left the store with its result. */
    public static long keyHorizon(StoreReader store, LedgerRules rules) {
        Tail tail = readTail(store);
        RuleVersion version = rulesOf(store.get(Table.REGISTERS, RowKeys.HEADER));
        return new Ageing(rules, tail.ageing, tail.floor, version).horizon(read(store).clock());
    }

    /**
     * Takes the clock of a backup's rows to the backup's time, from that of their last log entry. Whatever the date, a
     * restored shard then adds nothing to the past that the backup holds.
     */
    public static void advanceClock(Store store, LedgerRules rules, long time) {
        Header header = new Header(new GuardedStore(store), rules);
        if (header.clock >= time) return;
        if (header.clock == 0) header.ageing.startAt(time);
        else
            header.ageing.follow(header.clock, time);
        header.clock = time;
        header.save();
    }

    private static Tail readTail(StoreReader store) {
        byte[] bytes = store.get(Table.REGISTERS, RowKeys.HEADER);
        Decoder in = bytes == null ? null : new Decoder(bytes);
        if (in == null || in.readByte() == 1) return new Tail(Ageing.Stored.NONE, 0, 0);
        CODEC.read(in);
        return new Tail(AGEING.read(in), in.hasMore() ? in.readFixed() : 0, in.hasMore() ? in.readFixed() : 0);
    }

    /** See {@code Shard.digest}. */
    public long digest() {
        return written + Hashes.quick(chain, 0, Long.BYTES);
    }

    /** Takes up a log entry's rules. Rows that later rules have written never go back to earlier ones. */
    public void enter(RuleVersion version) {
        if (version.atLeast(ruleVersion) || RuleVersion.V0_4.atLeast(ruleVersion)) ruleVersion = version;
        allowance.enter(ruleVersion);
    }

    /** Whether the present log entry is applied by the rules of a version, or by later ones. */
    public boolean follows(RuleVersion version) {
        return ruleVersion.atLeast(version);
    }

    /** The end of an imported history, whose dates are true though no stopwatch saw them pass, or 0. See {@link Ageing#importedUntil}. */
    public long importedUntil() {
        return follows(RuleVersion.V0_8) ? ageing.importedUntil(clock) : 0;
    }

    /** Null before version 5, since release 0.4.0 must be able to read a reply. */
    public @Nullable Integer statedVersion() {
        return follows(RuleVersion.V0_5) ? ruleVersion.number() : null;
    }

    public long openCases(Case.Kind kind) {
        return kind.ordinal() < openCases.size() ? openCases.get(kind.ordinal()) : 0;
    }

    /** The count of each kind, in order. */
    public List<Long> openCases() {
        return Stream.of(Case.Kind.values()).map(this::openCases).toList();
    }

    public void countCase(Case.Kind kind, int change) {
        while (openCases.size() <= kind.ordinal())
            openCases.add(0L);
        openCases.set(kind.ordinal(), openCases(kind) + change);
    }

    public void save() {
        out.truncate(0);
        out.writeByte(RuleVersion.V0_4.atLeast(ruleVersion) ? FORMAT : ruleVersion.number());
        // These are the bytes of a Stored. Every log entry writes them, so no record is made.
        out.writeLong(clock);
        out.writeBytes(chain);
        out.writeLong(sealPosition);
        out.writeLong(sealTime);
        out.writeLong(overduePosition);
        out.writeLong(parkedKeys);
        out.writeInt(openCases.size());
        for (int i = 0; i < openCases.size(); i++)
            out.writeLong(openCases.get(i));
        totals.writeZeros(out);
        AGEING.write(out, ageing.stored());
        long fresh = store.takeWritten();
        // Replicas take up this release at different entries, but these rules at the same one.
        if (follows(RuleVersion.V0_4)) written += fresh;
        if (written != 0 || ageing.floor() != 0) out.writeFixed(written);
        if (ageing.floor() != 0) out.writeFixed(ageing.floor());
        store.putHeader(out);
    }
}
