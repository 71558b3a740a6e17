package org.payledger.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Register;
import org.payledger.storage.files.SealedFile;

/**
 * What an operator who forces shard 0 leaves for the {@link KeyReview}. Any key from before may have been revoked, so the way back
 * in is a key that is newer than the loss. The command writes this in the survivor's directory, and the survivor hands it to shard 0.
 *
 * @param key a new admin key, which is added if the review leaves no other that works
 * @param operatorsHash only holds its place in the format of 0.5.0
 * @param forcedQuorums what the force request brings their count to. Once it has been handed over, it serves no later one, since its key
 *        may be revoked by then
 */
public record Rescue(ApiKey key, String operatorsHash, int forcedQuorums) {
    public static final String REGISTER = "api_keys_rescue";
    private static final SealedFile FILE = new SealedFile(0x504C524B, 1);
    private static final Codec<Rescue> CODEC = Codec.of(Rescue.class);

    public Rescue(ApiKey key, int forcedQuorums) {
        this(key, "", forcedQuorums);
    }

    /** A force request that comes just after another has been obeyed must leave that one's file alone, so each count has its own. */
    public void leaveIn(IntFunction<Path> files) throws IOException {
        FILE.write(files.apply(forcedQuorums), CODEC.encode(this));
    }

    /**
     * The latest that a force request has left for so many forced quorums, or for fewer. It blocks. The command of an earlier release
     * writes no file, so this may be an old one.
     */
    public static Optional<Rescue> read(IntFunction<Path> files, int forcedQuorums) {
        try {
            for (int count = forcedQuorums; count > 0; count--) {
                if (Files.exists(files.apply(count))) return Optional.of(CODEC.decode(FILE.read(files.apply(count))));
            }
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Must succeed before any caller reaches shard 0, since the first of them has the keys reviewed. */
    public CompletableFuture<Boolean> handOver(Gateway gateway) {
        return gateway.forcedQuorums(0).thenCompose(forced -> gateway.register(REGISTER).thenCompose(read -> {
            byte[] handed = CODEC.encode(new Rescue(key, forced));
            return !serves(forced, read) || Arrays.equals(read.value(), handed)
                    ? completedFuture(true)
                    : gateway.compareAndSet(REGISTER, read.version(), handed).thenCompose(_ -> handOver(gateway));
        }));
    }

    /** Two force requests that expect the same count can both be obeyed, with no time to hand anything over in between. */
    private boolean serves(int forced, Register lastHanded) {
        return forced == forcedQuorums || (forced > forcedQuorums
                && in(lastHanded).filter(last -> last.forcedQuorums >= forcedQuorums).isEmpty());
    }

    static CompletableFuture<Optional<Rescue>> handedAfter(Gateway gateway, int forcedQuorums) {
        return gateway.register(REGISTER)
                .thenApply(read -> in(read).filter(rescue -> rescue.forcedQuorums == forcedQuorums));
    }

    private static Optional<Rescue> in(Register register) {
        return register.version() == 0 ? Optional.empty() : Optional.of(CODEC.decode(register.value()));
    }
}
