package org.payledger.server.audit;

import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Codec;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** Puts questions to the audit of any node, this one too. */
record Peers(Network network) {
    static final Codec<Question> QUESTIONS = Codec.of(Question.class);

    private static final long TIMEOUT_MILLIS = 30_000;

    int self() {
        return network.self();
    }

    <T> CompletableFuture<T> ask(int node, Question question, Class<T> answer) {
        return network.call(node, Service.AUDIT, Lane.BULK, QUESTIONS.encode(question), TIMEOUT_MILLIS)
                .thenApply(Codec.of(answer)::decode);
    }
}
