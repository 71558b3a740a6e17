package org.payledger.server.audit;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Claim;
import org.payledger.ledger.shard.ClaimRow;
import org.payledger.ledger.shard.KeyResult;
import org.payledger.ledger.shard.LostClaims;
import org.payledger.ledger.shard.RowKeys;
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
    private static final int CLAIMS_PER_STEP = 100_000;
    private static final int PAGE_BITS = 20;
    private static final int MAX_NAMED = 100;

    /**
     * @param position of the transaction that a claim led to on its executing shard, or 0
     * @param isUnconfirmed whether the claim is in the slot of a tag that the result does not tell
     */
    private record Match(long position, boolean isUnconfirmed) {}

    private final long retainedAfter;
    private final Map<Long, BitSet> suspects = new HashMap<>();
    private final TreeMap<Long, BitSet> unclaimed = new TreeMap<>();
    private long keyed;

    /** Checks the transactions later than a time. */
    KeyCheck(long retainedAfter) {
        this.retainedAfter = retainedAfter;
    }

    /**
     * Reads some of the claims that a shard owns, from a cursor on, and hands each executing shard the keys of the
     * results that they allow. Returns the next cursor, or null at the end.
     */
    static byte @Nullable [] readClaims(StoreReader view, int shard, SlotMap slots, byte[] cursor,
            BiConsumer<Integer, byte[]> deliver) {
        Map<Integer, ByteArrayOutputStream> byShard = new HashMap<>();
        byte[][] next = {null};
        int[] read = {0};
        view.scan(Table.CLAIMS, cursor, (key, value) -> {
            if (read[0]++ == CLAIMS_PER_STEP) {
                next[0] = key;
                return false;
            }
            if (RowKeys.slotOf(key) == KeyHash.UNKNOWN_SLOT || slots.shardOf(RowKeys.slotOf(key)) == shard) {
                Claim claim = ClaimRow.CODEC.decode(value).claim();
                byShard.computeIfAbsent(claim.shard(), _ -> new ByteArrayOutputStream())
                        .writeBytes(
                                ByteBuffer.allocate(SENT_BYTES).put(RowKeys.result(claim.time(), RowKeys.digestOf(key)))
                                        .putChar((char) RowKeys.slotOf(key)).array());
            }
            return true;
        });
        byShard.forEach((executor, keys) -> deliver.accept(executor, keys.toByteArray()));
        return next[0];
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
        set(unclaimed, position);
        keyed++;
    }

    long keyed() {
        return keyed;
    }

    /** Strikes off the transactions that these claims led to. Several threads may call it. */
    void match(StoreReader view, byte[] resultKeys) {
        boolean mayBeRebuilt = LostClaims.wereSearchedFor(view);
        List<Match> matches = IntStream.range(0, resultKeys.length / SENT_BYTES)
                .mapToObj(i -> Arrays.copyOfRange(resultKeys, i * SENT_BYTES, (i + 1) * SENT_BYTES))
                .sorted(Arrays::compareUnsigned).map(claim -> matchOf(view, claim)).toList();
        synchronized (this) {
            for (Match match : matches) {
                BitSet page = unclaimed.get(match.position >> PAGE_BITS);
                if (page == null) continue;
                page.clear(bit(match.position));
                if (mayBeRebuilt && match.isUnconfirmed) set(suspects, match.position);
            }
        }
    }

    /** Takes back the older of any two transactions that had the same key. It follows the last {@link #match}. */
    synchronized void findRepeats(RepeatedKeys repeats) {
        if (suspects.isEmpty()) return;
        repeats.find(position -> {
            BitSet page = suspects.get(position >> PAGE_BITS);
            return page != null && page.get(bit(position));
        }, (suspect, other) -> set(unclaimed, Math.min(suspect, other)));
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

    private static Match matchOf(StoreReader view, byte[] claim) {
        byte[] key = Arrays.copyOf(claim, RESULT_KEY_BYTES);
        ByteBuffer sent = ByteBuffer.wrap(claim);
        KeyHash hash = new KeyHash(sent.getChar(RESULT_KEY_BYTES), RowKeys.digestOf(key));
        byte[] stored = view.get(Table.RESULTS, key);
        if (stored != null) {
            KeyResult result = RESULT.decode(stored);
            return new Match(result.position(),
                    result instanceof KeyResult.Posted && hash.slot() != KeyHash.untaggedSlot(hash.digest()));
        }
        byte[] row = view.get(Table.CLAIMS, RowKeys.key(hash));
        return new Match(row == null ? 0 : ClaimRow.CODEC.decode(row).positionFor(sent.getLong()), false);
    }

    private static void set(Map<Long, BitSet> pages, long position) {
        pages.computeIfAbsent(position >> PAGE_BITS, _ -> new BitSet()).set(bit(position));
    }

    private static int bit(long position) {
        return (int) position & ((1 << PAGE_BITS) - 1);
    }
}
