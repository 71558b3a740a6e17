package org.payledger.server.stripe;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Reply;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Opens each charge's file through the index of charges. Its rows are registers, which never move, so they are spread over the shards that the ledger
 * had when it first heard from Stripe. That count is on shard 0, and is copied to each shard before its first row, since a forced
 * quorum may lose it. Any thread may use it, and its calls block.
 */
final class ChargeFiles {
    private static final String SHARDS = "stripe/shards";

    /** The shards that are known to have the count. */
    private final Set<Integer> counted = ConcurrentHashMap.newKeySet();
    private volatile int shards;

    /** One reading of a charge's row in the index. */
    final class IndexRow {
        private final BackgroundGateway ledger;
        private final int shard;
        private final String name;
        private final boolean mayHaveGoneBack;
        private Register saved;

        private IndexRow(BackgroundGateway ledger, String account, String charge) {
            this.ledger = ledger;
            name = account + "/" + charge;
            shard = Math.floorMod(register().hashCode(), shards(ledger));
            if (ledger.gateway().clusterVersion() >= Gateway.VERSION_6) {
                Reply.Filed filed = ledger.call(gateway -> gateway.charges().indexRow(shard, name)).join();
                saved = filed.row();
                mayHaveGoneBack = filed.everForced();
            } else {
                saved = ledger.call(gateway -> gateway.register(shard, register())).join();
                mayHaveGoneBack = wasEverForced(ledger, shard);
            }
        }

        String name() {
            return name;
        }

        byte[] value() {
            return saved.value();
        }

        boolean mayHaveGoneBack() {
            return mayHaveGoneBack;
        }

        /** Returns false if another node has changed the row since it was read. */
        boolean set(byte[] value) {
            if (!counted.contains(shard)) {
                ledger.call(gateway -> gateway.compareAndSet(shard, SHARDS, 0, encode(shards))).join();
                counted.add(shard);
            }
            var set = ledger.call(gateway -> gateway.compareAndSet(shard, register(), saved.version(), value)).join();
            set.ifPresent(register -> saved = register);
            return set.isPresent();
        }

        private String register() {
            return Register.CHARGES + name;
        }
    }

    /** A file that was begun before the platform's own account was recognized stays under that account's id. */
    OpenFile open(BackgroundGateway ledger, Envelope event, String charge) {
        if (charge.isEmpty() || event.context().isEmpty() || !event.account().isEmpty()) {
            return open(ledger, event.account(), charge);
        }
        OpenFile own = open(ledger, "", charge);
        IndexRow earlier = own.file.hasHadNoEvent() ? new IndexRow(ledger, event.context(), charge) : null;
        return earlier == null || earlier.saved.version() == 0
                ? own
                : new OpenFile(ledger, event.context(), charge, earlier);
    }

    /** An object that names no charge gets an empty file, which is not kept. */
    OpenFile open(BackgroundGateway ledger, String account, String charge) {
        return new OpenFile(ledger, account, charge, charge.isEmpty() ? null : new IndexRow(ledger, account, charge));
    }

    Leads leads(BackgroundGateway ledger, String charge) {
        return new Leads(ledger, new IndexRow(ledger, Leads.ACCOUNT, charge));
    }

    /** The name that a notification has given a charge. */
    Optional<PaymentName> leadOf(BackgroundGateway ledger, String charge) {
        return ledger.gateway().clusterVersion() < Gateway.VERSION_8 ? Optional.empty() : leads(ledger, charge).name();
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
