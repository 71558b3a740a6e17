package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What happens to an API key between a request's head and its start. */
@Timeout(30)
class LateBodiesTest extends ServerFixture implements Authenticator {
    private static final String HEAD = "POST /upload HTTP/1.1\r\nHost: t\r\n" + ADMIN
            + "\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n";

    private volatile boolean revoked;
    private volatile Permission role = Permission.ADMIN;
    private volatile boolean current = true;
    private volatile CompletableFuture<?> search = CompletableFuture.completedFuture(true);

    @Override
    public Permission permissionOf(String key) {
        return revoked ? Permission.PUBLIC : role;
    }

    @Override
    public OptionalInt maxInFlightOf(String key) {
        return OptionalInt.of(1);
    }

    @Override
    public long generation() {
        return revoked ? 1 : 0;
    }

    @Override
    public boolean isCurrent() {
        return current;
    }

    @Override
    public CompletableFuture<?> lookFor(String key) {
        return search;
    }

    private Wire sendHead() {
        return connect(start(Limits.DEFAULT, loops, this)).send(HEAD);
    }

    @Test
    void aBodyThatComesAfterItsKeyWasRevokedIsRefused() {
        Wire wire = sendHead();
        assertThat(wire.read().status()).isEqualTo(100);
        revoked = true;
        assertThat(wire.send("x").read().status()).isEqualTo(401);
    }

    @Test
    void aBodyThatComesWhenItsKeyCannotBeConfirmedIsRefusedAsRetryable() {
        Wire wire = sendHead();
        assertThat(wire.read().status()).isEqualTo(100);
        current = false;
        search = CompletableFuture.failedFuture(Problem.unavailable("no shard answers"));
        assertThat(wire.send("x").read().status()).isEqualTo(503);
    }

    @Test
    void aKeyThatCannotBeConfirmedIsNotJudgedByItsRole() {
        role = Permission.READ;
        current = false;
        search = CompletableFuture.failedFuture(Problem.unavailable("no shard answers"));
        assertThat(sendHead().read().status()).isEqualTo(503);
    }

    @Test
    void aKeyIsJudgedByItsRoleOnceItHasBeenConfirmed() {
        role = Permission.READ;
        current = false;
        assertThat(sendHead().read().status()).isEqualTo(403);
    }

    @Test
    void aKeyThatMustBeConfirmedForBothHeadAndBodyIsServedOnce() {
        current = false;
        Wire wire = sendHead();
        assertThat(wire.read().status()).isEqualTo(100);
        assertThat(wire.send("x").read().body()).isEqualTo("done");
        assertThat(wire.call("GET", "/names/next/text", "").body()).isEqualTo("next");
    }

    @Test
    void aRequestThatWaitedInLineIsRefusedIfItsKeyWasRevokedMeanwhile() throws InterruptedException {
        HttpServer server = start(Limits.DEFAULT, loops, this);
        Wire wire = connect(server);
        String post = "POST /slow HTTP/1.1\r\nHost: t\r\n" + ADMIN + "\r\nContent-Length: 0\r\n\r\n";
        wire.send(post + post);
        CompletableFuture<Response> first = waiting.take();
        Thread.sleep(200);
        revoked = true;
        first.complete(text("first"));
        assertThat(wire.read().body()).isEqualTo("first");
        assertThat(wire.read().status()).isEqualTo(401);
    }

    @Test
    void aRefusalInPlaceOfLeaveToContinueEndsTheConnection() throws IOException {
        revoked = true;
        Wire wire = sendHead();
        Wire.Answer refusal = wire.read();
        assertThat(refusal.status()).isEqualTo(401);
        assertThat(refusal.headers()).containsEntry("Connection", "close");
        assertThat(wire.atEnd()).isTrue();
    }
}
