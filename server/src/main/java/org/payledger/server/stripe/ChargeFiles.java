package org.payledger.server.stripe;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Mended;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Keeps each charge's file in a register. Registers never move, so the files are spread over the shards that the ledger
 * had when it first heard from Stripe. That count is on shard 0, and is copied to each shard before its first file, since a forced
 * quorum may lose it. Any thread may use it, and its calls block.
 */
final class ChargeFiles {
    private static final String SHARDS = "stripe/shards";
    private static final Codec<ChargeFile.Stored> CODEC = Codec.of(ChargeFile.Stored.class);

    /** The shards that are known to have the count. */
    private final Set<Integer> counted = ConcurrentHashMap.newKeySet();
    private volatile int shards;

    /** One reading of a file. */
    final class Opened {
        final ChargeFile file;

        private final BackgroundGateway ledger;
        private final int shard;
        private final String name;
        private Register saved;

        private Opened(ChargeFile file, BackgroundGateway ledger, int shard, String name, Register saved) {
            this.file = file;
            this.ledger = ledger;
            this.shard = shard;
            this.name = name;
            this.saved = saved;
        }

        /** Whether a forced quorum may have taken back what the file had noted. */
        boolean mayHaveGoneBack() {
            return !file.id.isEmpty() && wasEverForced(ledger, shard);
        }

        /** Returns false if another node has changed the file since it was read. */
        boolean save() {
            return save(false);
        }

        /** @param evenIfUnchanged whether whoever has read the file before must read it again in any case */
        boolean save(boolean evenIfUnchanged) {
            byte[] value = CODEC.encode(file.stored());
            if (file.id.isEmpty() || (!evenIfUnchanged && Arrays.equals(value, saved.value()))) return true;
            if (!counted.contains(shard)) {
                ledger.call(gateway -> gateway.compareAndSet(shard, SHARDS, 0, encode(shards))).join();
                counted.add(shard);
            }
            var set = ledger.call(gateway -> gateway.compareAndSet(shard, name, saved.version(), value)).join();
            set.ifPresent(register -> saved = register);
            return set.isPresent();
        }
    }

    /** A file that was begun before the platform's own account was recognized stays under that account's id. */
    Opened open(BackgroundGateway ledger, Envelope event, String charge) {
        Opened opened = open(ledger, event.account(), charge);
        if (opened.saved.version() != 0 || event.context().isEmpty() || !event.account().isEmpty()) return opened;
        Opened earlier = open(ledger, event.context(), charge);
        return earlier.saved.version() == 0 ? opened : earlier;
    }

    /** An object that names no charge gets an empty file, which is not kept. */
    Opened open(BackgroundGateway ledger, String account, String charge) {
        String name = "stripe/charge/" + account + "/" + charge;
        int shard = charge.isEmpty() ? 0 : Math.floorMod(name.hashCode(), shards(ledger));
        Register saved = charge.isEmpty()
                ? Register.UNSET
                : ledger.call(gateway -> gateway.register(shard, name)).join();
        ChargeFile.Stored stored = saved.version() == 0 ? ChargeFile.Stored.EMPTY : CODEC.decode(saved.value());
        boolean version6 = ledger.gateway().clusterVersion() >= Gateway.VERSION_6;
        return new Opened(new ChargeFile(account, charge, stored, version6), ledger, shard, name, saved);
    }

    private int shards(BackgroundGateway ledger) {
        if (shards == 0) {
            Register first = ledger.call(gateway -> gateway.register(SHARDS)).join();
            if (first.version() == 0) {
                byte[] count = lostCount(ledger).orElseGet(() -> encode(shardsNow(ledger)));
                first = ledger.call(gateway -> gateway.compareAndSet(SHARDS, 0, count)
                        .thenCompose(_ -> gateway.register(SHARDS))).join();
            }
            shards = ByteBuffer.wrap(first.value()).getInt();
        }
        return shards;
    }

    /** It fails if a shard that may have a copy does not answer. */
    private static Optional<byte[]> lostCount(BackgroundGateway ledger) {
        if (!wasEverForced(ledger, 0)) return Optional.empty();
        return IntStream.range(1, shardsNow(ledger))
                .mapToObj(shard -> ledger.call(gateway -> gateway.register(shard, SHARDS)).join())
                .filter(copy -> copy.version() != 0).findFirst().map(Register::value);
    }

    /** A restore counts forced quorums from 0 again, but keeps the register of their mending. */
    private static boolean wasEverForced(BackgroundGateway ledger, int shard) {
        return ledger.call(gateway -> gateway.forcedQuorums(shard).thenCombine(gateway.register(shard, Mended.REGISTER),
                (forced, mended) -> forced > 0 || mended.version() > 0)).join();
    }

    private static int shardsNow(BackgroundGateway ledger) {
        return ledger.call(gateway -> CompletableFuture.completedFuture(gateway.shards())).join();
    }

    private static byte[] encode(int count) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
    }
}
