package org.payledger.server.audit;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.shard.keys.ClaimRow;
import org.payledger.ledger.shard.keys.KeyResult;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Shows that no key was paid twice. A key has one claim, on its slot's owner, and a claim leads to at most one
 * transaction. So it is enough that some claim leads to every keyed transaction: a second payment would be left over.
 * Only a mending can give a key more claims, which {@link RepeatedKeys} sees through.
 * This holds one bit for each of a shard's records whose key is still retained.
 */
final class KeyCheck {
    private static final Codec<KeyResult> RESULT = Codec.of(KeyResult.class);
    /** A claim is sent as the key of its result, and then its slot. */
    private static final int RESULT_KEY_BYTES = 24;
    private static final int SENT_BYTES = RESULT_KEY_BYTES + Character.BYTES;
    private static final int PAGE_BITS = 20;
    private static final int MAX_NAMED = 100;

    private final long retainedAfter;
    private final TreeMap<Long, BitSet> unclaimed = new TreeMap<>();
    private long keyed;

    /** Checks the transactions later than a time. */
    KeyCheck(long retainedAfter) {
        this.retainedAfter = retainedAfter;
    }

    /** Makes a parcel of each claim that a shard owns: the key of the result that it allows, for the executing shard. */
    static RowParcels.Packer packer(int shard, SlotMap slots) {
        return (key, value) -> {
            int slot = RowKeys.slotOf(key);
            if (slot != KeyHash.UNKNOWN_SLOT && slots.shardOf(slot) != shard) return null;
            Claim claim = ClaimRow.CODEC.decode(value).claim();
            return new RowParcels.Parcel(claim.shard(), ByteBuffer.allocate(SENT_BYTES)
                    .put(RowKeys.result(claim.time(), RowKeys.digestOf(key))).putChar((char) slot).array());
        };
    }

    /** Shown each of the shard's records, before any claim arrives. */
    void observe(long position, long time, Cause cause) {
        boolean needsKey = switch (cause) {
            case Cause.Payment _,Cause.Transfer _,Cause.Legs _,Cause.Refund _,Cause.Hold _,Cause.Reversal _ -> true;
            case Cause.HoldEnd end -> !end.expired();
            case Cause.Opening _,Cause.Notification _,Cause.Reported _,Cause.Shortfall _,Cause.Repayment _,Cause.Seal _ ->
                false;
        };
        if (!needsKey || time <= retainedAfter) return;
        set(position);
        keyed++;
    }

    long keyed() {
        return keyed;
    }

    /** Strikes off the transactions that these claims led to. Several threads may call it. */
    void match(StoreReader view, byte[] resultKeys) {
        long[] positions = IntStream.range(0, resultKeys.length / SENT_BYTES)
                .mapToObj(i -> Arrays.copyOfRange(resultKeys, i * SENT_BYTES, (i + 1) * SENT_BYTES))
                .sorted(Arrays::compareUnsigned).mapToLong(claim -> positionOf(view, claim)).toArray();
        synchronized (this) {
            for (long position : positions) {
                BitSet page = unclaimed.get(position >> PAGE_BITS);
                if (page != null) page.clear(bit(position));
            }
        }
    }

    /** Takes back a transaction whose key has made a later one. It follows the last {@link #match}. */
    synchronized void takeBack(long position) {
        set(position);
    }

    /** Leaves out what is no later than a time, since those keys may have expired while the check ran. */
    synchronized void conclude(StoreReader view, long stillRetainedAfter, Findings findings) {
        unclaimed.entrySet().stream()
                .flatMapToLong(page -> page.getValue().stream().mapToLong(bit -> page.getKey() << PAGE_BITS | bit))
                .mapToObj(position -> JournalReader.recordAt(view, findings.shard(), position))
                .filter(Objects::nonNull).filter(recorded -> recorded.time() > stillRetainedAfter).limit(MAX_NAMED)
                .forEach(recorded -> findings.addTransaction(Finding.Kind.KEY, recorded,
                        "is not the result of any key, so it may be a key's second payment"));
    }

    /** That of the transaction that a claim led to on this shard, or 0. */
    private static long positionOf(StoreReader view, byte[] claim) {
        byte[] key = Arrays.copyOf(claim, RESULT_KEY_BYTES);
        ByteBuffer sent = ByteBuffer.wrap(claim);
        KeyHash hash = new KeyHash(sent.getChar(RESULT_KEY_BYTES), RowKeys.digestOf(key));
        byte[] stored = view.get(Table.RESULTS, key);
        if (stored != null) return RESULT.decode(stored).position();
        byte[] row = view.get(Table.CLAIMS, RowKeys.key(hash));
        return row == null ? 0 : ClaimRow.CODEC.decode(row).positionFor(sent.getLong());
    }

    private void set(long position) {
        unclaimed.computeIfAbsent(position >> PAGE_BITS, _ -> new BitSet()).set(bit(position));
    }

    private static int bit(long position) {
        return (int) position & ((1 << PAGE_BITS) - 1);
    }
}
