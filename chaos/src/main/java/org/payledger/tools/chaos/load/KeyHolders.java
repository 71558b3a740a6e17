package org.payledger.tools.chaos.load;

import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.Operation.CreateApiKey;
import org.payledger.tools.chaos.history.Operation.RevokeApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey;
import org.payledger.tools.chaos.history.Operation.UseApiKey.Purpose;
import org.payledger.tools.chaos.history.Views.Created;

/**
 * An admin who keeps creating and revoking admin keys, and a holder who keeps using the newest and the one last revoked. So
 * every pause and partition has a revocation in it, and a stale node is asked as it returns. Both callers share one loop.
 */
final class KeyHolders {
    private static final int LIFE_MILLIS = 300;
    /** A long run must stay within the ledger's limit on keys. */
    private static final int MOST_KEYS = 900;

    private final HttpCaller admin;
    private final HttpCaller holder;
    private final RandomGenerator random;
    private final BooleanSupplier running;
    private int created;
    private @Nullable String newest;
    private @Nullable String revoked;

    /** @param holder a caller with no key of its own */
    KeyHolders(HttpCaller admin, HttpCaller holder, RandomGenerator random, BooleanSupplier running) {
        this.admin = admin;
        this.holder = holder;
        this.random = random;
        this.running = running;
    }

    void rotate() {
        if (!running.getAsBoolean() || ++created > MOST_KEYS) return;
        CreateApiKey create = CreateApiKey.random("admin");
        admin.send(create, reply -> {
            if (!reply.succeeded()) return;
            newest = create.secret();
            use();
            var revoke = new RevokeApiKey(reply.as(Created.class).id(), create.secret());
            admin.later(LIFE_MILLIS, () -> admin.send(revoke, _ -> {
                revoked = create.secret();
                use();
                rotate();
            }));
        });
    }

    void use() {
        if (newest != null) holder.sendOnce(new UseApiKey(newest, Purpose.READ));
        if (revoked != null)
            holder.sendOnce(new UseApiKey(revoked, Purpose.values()[random.nextInt(Purpose.values().length)]));
    }
}
