package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.KeptTail;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Tail;

/**
 * Repeats the {@link TailCheck} of a forced shard with the leaders of the shards that had answered through a copy. Such a copy may
 * never have obeyed, and the nodes that came back instead may hold more. So the force request leaves what its tail did in a register,
 * and the mending goes no further if that should have been cut.
 */
final class KeptTails {
    private static final Codec<KeptTail> CODEC = Codec.of(KeptTail.class);

    private final Gateway gateway;
    private final Calls calls;
    private final int shard;
    /** By the force request's id, so that a check goes on after a failure. */
    private final Map<Long, TailCheck> checks = new HashMap<>();

    KeptTails(Gateway gateway, int shard) {
        this.gateway = gateway;
        calls = gateway.calls;
        this.shard = shard;
    }

    /** What a copy must log as it obeys, if anything is left to check. */
    static Optional<Command> note(Tail tail, int entries, List<Integer> copies) {
        var kept = new KeptTail(tail.after(), entries,
                tail.deeds().stream().filter(deed -> deed.entry() < entries).toList(),
                tail.rows().stream().filter(row -> row.entry() < entries).toList(), copies);
        return copies.isEmpty() || (kept.deeds().isEmpty() && kept.rows().isEmpty())
                ? Optional.empty()
                : Optional.of(new Command.SetRegister(registerOf(tail.forceRequest()), 0, CODEC.encode(kept)));
    }

    /** Whether no other shard contradicts any of them. All must have put up their fences. */
    CompletableFuture<Boolean> stand(Survey survey) {
        List<Long> forceRequests = survey.answers().get(shard).forcings().stream()
                .filter(forcing -> forcing.shard() == shard && forcing.isForceRequest()).map(Forcing::id).toList();
        return Futures
                .all(forceRequests, forceRequest -> calls.read(shard, new Query.GetRegister(registerOf(forceRequest)))
                        .thenCompose(reply -> stands(forceRequest, ((Reply.Value) reply).register(), survey)))
                .thenApply(each -> !each.contains(false));
    }

    /** The register is emptied once the tail has passed. */
    private CompletableFuture<Boolean> stands(long forceRequest, Register note, Survey survey) {
        if (note.version() != 1) return completedFuture(true);
        KeptTail kept = CODEC.decode(note.value());
        TailCheck check = checks.computeIfAbsent(forceRequest,
                _ -> new TailCheck(gateway, new Tail(forceRequest, kept.after(),
                        kept.deeds(), List.of(), kept.rows(),
                        Collections.nCopies(kept.entries() + 1, survey.answers().get(shard)))));
        // The force request's record names every copy, unless a restore has left its shard out since it had no slots.
        List<Integer> asked = kept.copies().stream().filter(other -> other < survey.shards()).toList();
        return check.countKept(asked, List.of(), new Verdict.Obey(survey.answers()))
                .thenCompose(entries -> entries < kept.entries()
                        ? completedFuture(false)
                        : calls.write(shard, new Command.SetRegister(registerOf(forceRequest), 1, new byte[0]))
                                .thenApply(_ -> true));
    }

    private static String registerOf(long forceRequest) {
        return "kept_tail/" + forceRequest;
    }
}
