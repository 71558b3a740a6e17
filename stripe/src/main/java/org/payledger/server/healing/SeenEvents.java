package org.payledger.server.healing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Register;
import org.payledger.server.api.Notification;
import org.payledger.server.registers.SharedEdits;
import org.payledger.server.routing.BackgroundGateway;

/**
 * The events by key that sweeps have delivered, in registers of shard 0. A later sweep cannot deliver one again once its key has
 * expired, and only this tells it from one that was listed late. One for which there is no room counts as late. From cluster
 * version 9 the registers are rows of the index of charges, which need no memory, and so can be many.
 */
final class SeenEvents {
    static final int OLD_REGISTERS = 256;
    static final int PER_REGISTER = 1024;
    private static final int REGISTERS = 65_536;
    /** Longer than the last sweep's age, and the widest window. */
    private static final int DAYS = 33;
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    /** @param day the epoch day of the window that had it */
    private record Seen(long hash, long day) {}

    private record Stored(List<Seen> events) {
        static Stored in(Register register) {
            return register.version() == 0 ? new Stored(List.of()) : CODEC.decode(register.value());
        }

        boolean has(long hash) {
            return events.stream().anyMatch(event -> event.hash == hash);
        }

        Stored with(Seen event, int room) {
            if (has(event.hash)) return this;
            List<Seen> recent = events.stream().filter(other -> other.day + DAYS >= event.day).toList();
            return recent.size() < room ? new Stored(Stream.concat(recent.stream(), Stream.of(event)).toList()) : this;
        }
    }

    private final BackgroundGateway ledger;
    private final String list;
    private final Map<String, SharedEdits<Stored>> edits = new ConcurrentHashMap<>();

    SeenEvents(BackgroundGateway ledger, String list) {
        this.ledger = ledger;
        this.list = list;
    }

    /** A payment's own event is seldom much younger than its key, so those leave half of the room to refunds and disputes. */
    CompletableFuture<Boolean> add(String id, Notification event, EventList.Window window) {
        long hash = hashOf(id, event);
        var seen = new Seen(hash, EventList.Window.dayOf(window.to()).toEpochDay());
        int room = event.notice().describe().startsWith("payment.") ? PER_REGISTER / 2 : PER_REGISTER;
        String register = ledger.gateway().clusterVersion() >= Gateway.VERSION_9
                ? registerOf(hash)
                : oldRegisterOf(hash);
        return edits
                .computeIfAbsent(register,
                        name -> new SharedEdits<>(ledger.thread(), ledger.gateway(), name, Stored::in, CODEC::encode))
                .apply(0, stored -> stored.with(seen, room)).whenComplete((_, _) -> edits.remove(register))
                .thenApply(_ -> true);
    }

    CompletableFuture<Boolean> has(String id, Notification event) {
        long hash = hashOf(id, event);
        return ledger.call(gateway -> gateway.register(registerOf(hash)).thenCombine(
                gateway.register(oldRegisterOf(hash)),
                (now, old) -> Stored.in(now).has(hash) || Stored.in(old).has(hash)));
    }

    private String registerOf(long hash) {
        // No account has this name.
        return Register.CHARGES + "?seen/" + list + "/" + Math.floorMod(hash, REGISTERS);
    }

    private String oldRegisterOf(long hash) {
        return "healing/" + list + "/seen/" + Math.floorMod(hash, OLD_REGISTERS);
    }

    private static long hashOf(String id, Notification event) {
        return Digest
                .of(Hashes.sha256(), (id + "\n" + event.payment() + "\n" + event.notice().describe()).getBytes(UTF_8))
                .high();
    }
}
