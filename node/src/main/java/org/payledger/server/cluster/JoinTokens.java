package org.payledger.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.model.Actor;
import org.payledger.ledger.protocol.Gap;
import org.payledger.net.Address;
import org.payledger.server.auth.Secrets;
import org.payledger.server.cluster.Member.Admission;
import org.payledger.server.cluster.Member.State;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.server.http.Logged;

/**
 * The tokens with which nodes join. Each has a register on shard 0, which does not hold its secret. Its use is written in the
 * cluster map together with the node that it admits, so no race or retry admits a second. Any thread may call it. Futures fail with
 * {@link Refused} if a request makes no sense.
 */
public record JoinTokens(ClusterContext node) {
    private static final Codec<Terms> CODEC = Codec.of(Terms.class);
    private static final int ID_CHARACTERS = 16;

    /**
     * A machine that asks to join.
     *
     * @param attempt a secret that it has chosen and saved, by which its retries are told from another machine's
     */
    public record Applicant(String attempt, String url, Address peer, String zone, boolean takesReplicas,
            ClusterVersions supports) {}

    public record Admitted(int node, ClusterMap map) {}

    /** Its message is for the operator. */
    public static final class Refused extends IllegalArgumentException {
        public Refused(String reason) {
            super(reason);
        }
    }

    /**
     * @param era that of the map when it was made. A later forced quorum may have lost its use or its revocation
     * @param seal empty, unless the token was made before cluster version 7
     * @param jump one of the clocks that was in doubt when it was made, and so cannot have aged it
     */
    private record Terms(String hash, long expiresMicros, long era, String seal, boolean revoked,
            @Since(9) @Nullable Gap jump) {}

    /** The name by which a token is revoked, which is no secret. */
    public static String idOf(String token) {
        return Secrets.hash(token).substring(0, ID_CHARACTERS);
    }

    /** Records a new token, and completes with when it expires. */
    public CompletableFuture<Long> issue(String token, long lifeMicros, @Nullable Actor actor) {
        List<Act> acts = List.of(new Act(actor, Logged.JOIN_TOKEN_CREATE.action(), idOf(token)));
        return node.register().latest().thenCompose(map -> {
            long now = node.gossip().requireMicros();
            long doubted = node.gossip().doubtedMicros(now);
            Gap jump = doubted > 0 && map.clusterVersion() >= Gateway.VERSION_9 ? new Gap(now, now + doubted) : null;
            var terms = new Terms(Secrets.hash(token), now + lifeMicros, map.era(), "", false, jump);
            return node.register().gateway
                    .call(ledger -> ledger.compareAndSet(0, registerOf(idOf(token)), 0, CODEC.encode(terms), acts))
                    .thenApply(_ -> terms.expiresMicros);
        });
    }

    /** Keeps a token from being used from now on. A node that has joined with it stays. */
    public CompletableFuture<Void> revoke(String id, @Nullable Actor actor) {
        List<Act> acts = List.of(new Act(actor, Logged.JOIN_TOKEN_REVOKE.action(), id));
        return node.register().gateway.call(ledger -> ledger.register(registerOf(id))).thenCompose(read -> {
            if (read.version() == 0) throw new Refused("this cluster has made no token with that id");
            Terms old = CODEC.decode(read.value());
            if (old.revoked) return Chore.DONE;
            byte[] revoked = CODEC.encode(new Terms(old.hash, old.expiresMicros, old.era, "", true, null));
            return node.register().gateway
                    .call(ledger -> ledger.compareAndSet(0, registerOf(id), read.version(), revoked, acts))
                    .thenCompose(_ -> revoke(id, actor));
        });
    }

    /** Adds a node under the next number. Until that node has started, a repeat of its attempt gets the same number. */
    public CompletableFuture<Admitted> admit(String token, Applicant applicant) {
        var admission = new Admission(idOf(token), idOf(applicant.attempt), applicant.takesReplicas);
        Act act = new Act(null, Logged.NODE_JOIN.action(), applicant.url + " with the token " + idOf(token));
        // The token may be revoked while any step waits, so it is read again after each, and last before any secret is given.
        return termsOf(token).thenCompose(_ -> silentAt(applicant))
                .thenCompose(silent -> termsOf(token).thenCompose(
                        terms -> node.register().change(act,
                                map -> admitting(map, terms, applicant, admission, silent))))
                .thenCompose(map -> termsOf(token).thenApply(
                        _ -> new Admitted(admittedBy(map, admission.token()).orElseThrow().id(), map)));
    }

    private CompletableFuture<Terms> termsOf(String token) {
        return node.register().gateway.call(ledger -> ledger.register(registerOf(idOf(token)))).thenCompose(read -> {
            Terms terms = read.version() == 0 ? null : CODEC.decode(read.value());
            if (terms == null || !terms.hash.equals(Secrets.hash(token)))
                throw new Refused("this cluster has made no such token");
            if (terms.revoked) throw new Refused("the token has been revoked");
            if (!terms.seal.isEmpty()) throw new Refused("the token was made before an upgrade, so make a new one");
            return completedFuture(terms);
        });
    }

    /** The nodes that the map has at an applicant's addresses, and that do not answer. One that an operator has added keeps its address until it starts. */
    private CompletableFuture<List<Integer>> silentAt(Applicant applicant) {
        Member site = new Member(0, applicant.url, applicant.peer, "", State.JOINING, Member.NO_CELL, null);
        return node.register().latest().thenCompose(map -> node.gossip()
                .silentAmong(map.present().stream().filter(site::sharesAddressWith)
                        .filter(other -> other.state() != State.JOINING || other.admission() != null).map(Member::id)
                        .toList()));
    }

    private ClusterMap admitting(ClusterMap map, Terms terms, Applicant applicant, Admission admission,
            List<Integer> silent) {
        Member earlier = admittedBy(map, admission.token()).orElse(null);
        if (earlier != null) {
            if (earlier.state() == State.JOINING && admission.equals(earlier.admission())
                    && earlier.url().equals(applicant.url) && earlier.peer().equals(applicant.peer)
                    && earlier.zone().equals(applicant.zone)) {
                return map;
            }
            throw new Refused("the token has been used, by node " + earlier.id() + " at " + earlier.url());
        }
        requireUnexpired(terms, map);
        if (map.era() != terms.era)
            throw new Refused("shard 0 has been forced since the token was made, and may have forgotten its use");
        if (!applicant.supports.includes(map.clusterVersion()))
            throw new Refused("the cluster is at version " + map.clusterVersion() + ", and the new node supports "
                    + applicant.supports);
        try {
            return withoutUnstarted(map, silent).admitting(applicant.url, applicant.peer, applicant.zone, admission,
                    silent);
        } catch (IllegalArgumentException senseless) {
            throw new Refused(String.valueOf(senseless.getMessage()));
        }
    }

    /** A jump of the clocks may be a time for which the machines were suspended, so it ages the tokens from before it. */
    private void requireUnexpired(Terms terms, ClusterMap map) {
        Gossip gossip = node.gossip();
        boolean notesJumps = map.clusterVersion() >= Gateway.VERSION_9;
        if (notesJumps ? gossip.hasPassedWithoutAJump(terms.expiresMicros) : gossip.hasPassed(terms.expiresMicros))
            throw new Refused("the token has expired");
        Gap jump = terms.jump;
        long earlierMicros = jump != null && gossip.requireMicros() < jump.from() + SteadyClock.PROBATION_MICROS
                ? jump.length()
                : 0;
        if (gossip.requireDateMicros() - earlierMicros > terms.expiresMicros)
            throw new Refused("the clocks have jumped past the token's expiry, so make a new one");
    }

    /** A machine that was lost between its join and its start has nothing to hand over. */
    private static ClusterMap withoutUnstarted(ClusterMap map, List<Integer> silent) {
        ClusterMap next = map;
        for (int node : silent) {
            if (map.member(node).state() == State.JOINING) next = next.with(map.member(node).with(State.REMOVED));
        }
        return next;
    }

    private static Optional<Member> admittedBy(ClusterMap map, String id) {
        return map.members().stream().filter(member -> member.admission() != null
                && Objects.requireNonNull(member.admission()).token().equals(id)).findAny();
    }

    /** A restored ledger holds the registers of the cluster that it came from. */
    private String registerOf(String id) {
        return "join-token/" + node.map().cluster() + "/" + id;
    }
}
