package org.payledger.server.auth;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.storage.files.SealedFile;

/**
 * What an operator who forces shard 0 leaves for the {@link KeyReview}. Any key from before may have been revoked, so the way back
 * in is a key that is newer than the loss. The command writes this in the survivor's directory, and the survivor hands it to shard 0.
 *
 * @param key a new admin key, which is added if the review leaves no other that works
 * @param operatorsHash the hash of the key that the operator uses now, or empty if the command was shown none
 * @param forcedQuorums what the order brings their count to. It serves no later one, since its key may be revoked by then
 */
public record Rescue(ApiKey key, String operatorsHash, int forcedQuorums) {
    public static final String REGISTER = "api_keys_rescue";
    private static final SealedFile FILE = new SealedFile(0x504C524B, 1);
    private static final Codec<Rescue> CODEC = Codec.of(Rescue.class);

    public void write(Path file) throws IOException {
        FILE.write(file, CODEC.encode(this));
    }

    /** It blocks. The command of an earlier release writes no file, and so may leave an old one in place. */
    public static Optional<Rescue> read(Path file) {
        try {
            return Files.exists(file) ? Optional.of(CODEC.decode(FILE.read(file))) : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CompletableFuture<Boolean> handOver(Gateway gateway) {
        byte[] handed = CODEC.encode(this);
        return gateway.forcedQuorums(0).thenCompose(forced -> gateway.register(REGISTER)
                .thenCompose(read -> forced != forcedQuorums || Arrays.equals(read.value(), handed)
                        ? completedFuture(true)
                        : gateway.compareAndSet(REGISTER, read.version(), handed).thenCompose(_ -> handOver(gateway))));
    }

    static CompletableFuture<Optional<Rescue>> handedAfter(Gateway gateway, int forcedQuorums) {
        return gateway.register(REGISTER).thenApply(read -> Optional.of(read).filter(set -> set.version() > 0)
                .map(set -> CODEC.decode(set.value())).filter(rescue -> rescue.forcedQuorums == forcedQuorums));
    }
}
