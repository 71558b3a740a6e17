package org.payledger.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Rescue;
import org.payledger.server.auth.Secrets;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Wire.Answer;
import org.payledger.server.routing.BackgroundGateway;

/** Two shards whose forced quorums lose writes of the API keys, and the directories of a lost node and a survivor. */
abstract class KeyLossRig {
    static final byte[] TABLE = RowKeys.register(KeyTable.REGISTER);
    static final String ROOT_ID = ApiKey.idOf(Secrets.hash(ROOT_KEY));

    final List<MemoryStore> stores = Stream.generate(MemoryStore::new).limit(2).toList();
    final MemoryLedger ledger = new MemoryLedger(2, shard -> List.of(stores.get(shard)));

    @TempDir
    Path lost;

    @TempDir
    Path survivor;

    static Answer create(TestNode node, String role) {
        return node.post("/v1/api_keys", "{'name':'shop','role':'" + role + "'}");
    }

    /** A node answers 503 while it finds out. */
    static int status(TestNode node, String secret) {
        int status;
        do {
            status = node.call("GET", "/v1/feed", "", bearer(secret)).status();
        } while (status == 503);
        return status;
    }

    static void turnOn(TestNode node, String id, String actor) {
        assertThat(status(node, actor)).isEqualTo(200);
        assertThat(node.call("POST", "/v1/api_keys/" + id + "/enable", "", bearer(actor)).status()).isEqualTo(200);
    }

    void revokeAndLoseThat(Path directory, String actor, String id, int... shards) {
        byte[] before;
        try (TestNode node = new TestNode(ledger, directory)) {
            synchronized (ledger) {
                before = requireNonNull(stores.getFirst().get(Table.REGISTERS, TABLE));
            }
            assertThat(node.call("DELETE", "/v1/api_keys/" + id, "", bearer(actor)).status()).isEqualTo(200);
        }
        synchronized (ledger) {
            for (int shard : shards) {
                if (shard == 0) stores.getFirst().put(Table.REGISTERS, TABLE, before);
                stores.get(shard).delete(Table.REGISTERS, RowKeys.register("revoked_api_keys"));
                ledger.force(shard);
            }
        }
    }

    List<Answer> twoKeysThatTheSurvivorKnows() {
        try (TestNode node = new TestNode(ledger, survivor)) {
            return List.of(create(node, "read-write"), create(node, "read-write"));
        }
    }

    String anAdminKeyMadeOn(Path directory) {
        try (TestNode node = new TestNode(ledger, directory)) {
            return create(node, "admin").text("secret");
        }
    }

    void loseRegister(String name) {
        synchronized (ledger) {
            stores.getFirst().delete(Table.REGISTERS, RowKeys.register(name));
        }
    }

    /** Does what the command and the survivor do once shard 0 is forced, and returns the command's new key. */
    String rescue() {
        String secret = requestForce(ledger.forcedQuorums(0));
        handOver();
        return secret;
    }

    String requestForce(int forcedQuorums) {
        String secret = Secrets.newApiKey();
        try {
            new Rescue(new ApiKey(Secrets.hash(secret), "rescue", Permission.ADMIN, 1), forcedQuorums)
                    .leaveIn(new NodeDirectory(survivor)::rescue);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return secret;
    }

    void handOver() {
        Rescue rescue = Rescue.read(new NodeDirectory(survivor)::rescue, ledger.forcedQuorums(0)).orElseThrow();
        var loop = new DefaultEventLoop();
        new BackgroundGateway(ledger.gateway(loop), loop)
                .call(rescue::handOver).join();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    List<Integer> statusesOnTheSurvivor(String... secrets) {
        try (TestNode node = new TestNode(ledger, survivor)) {
            return Stream.of(secrets).map(secret -> status(node, secret)).toList();
        }
    }

    boolean hasList(int shard) {
        synchronized (ledger) {
            return stores.get(shard).get(Table.REGISTERS, RowKeys.register("revoked_api_keys")) != null;
        }
    }
}
