package org.payledger.ledger.gateway.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.accounts.OldOpenings;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Milestones.Duty;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * Goes over what a shard held when a release before 0.6.0 forced it, while the shard serves. That release's mending may have left a
 * result without its key, and its later moves and losses may have undone what it did. So each such result is tied to its key
 * again, and whatever has paid twice is listed.
 *
 * <p>Any shard's forced quorum may lose some of this, so it is repeated after each. It needs cluster version 6, whose moves bring no
 * lost reservation back.
 */
public final class OldLossReview {
    /** The register that is set when a review ends. */
    public static final String REGISTER = Mended.REVIEWED_REGISTER;

    /**
     * @param untilMicros the end of the last such loss
     * @param forcings how many forced quorums the shard knew of, its own and the others'
     */
    private record Scope(long untilMicros, int forcings) {}

    private final Gateway gateway;
    private final Calls calls;
    private final int shard;
    private @Nullable Walk walk;
    /** The shard's state when nothing was left to do. Any forced quorum changes its password. */
    private Reply.@Nullable Doubting reviewed;
    private boolean isNeeded = true;

    public OldLossReview(Gateway gateway, int shard) {
        this.gateway = gateway;
        calls = gateway.calls;
        this.shard = shard;
    }

    /** Costs one read in all, unless an older release has forced the shard. */
    public CompletableFuture<?> run() {
        if (!isNeeded) return completedFuture(true);
        if (walk == null && reviewed == null) {
            return calls.milestones(shard).thenCompose(own -> {
                isNeeded = own.older().oldLossMicros() != null;
                return isNeeded ? runIfDue() : completedFuture(true);
            });
        }
        return runIfDue();
    }

    private CompletableFuture<Boolean> runIfDue() {
        return calls.doubts(shard).thenCompose(state -> state.equals(reviewed)
                ? completedFuture(true)
                : Survey.take(calls, shard).thenCompose(this::review).thenApply(isDone -> {
                    if (isDone) reviewed = state;
                    return isDone;
                }));
    }

    private CompletableFuture<Boolean> review(Survey survey) {
        if (survey.answers().stream().anyMatch(each -> each.recovery().duty() != Duty.NONE))
            return completedFuture(false);
        Milestones own = survey.answers().get(shard);
        return calls.read(shard, new Query.GetRegister(REGISTER)).thenCompose(reply -> {
            var register = ((Reply.Value) reply).register();
            Scope last = register.version() == 0 ? null : Codec.of(Scope.class).decode(register.value());
            Scope due = new Scope(last != null
                    ? last.untilMicros
                    : walk != null ? walk.scope.untilMicros : own.endOfOldLosses(calls.clock()), own.forcings().size());
            if (due.equals(last)) return completedFuture(true);
            if (walk == null || !walk.scope.equals(due)) walk = new Walk(due);
            // A lone shard has nobody to disagree with.
            return (survey.shards() == 1 ? completedFuture(true) : walk.run())
                    .thenCompose(_ -> calls.write(shard,
                            new Command.SetRegister(REGISTER, register.version(), Codec.of(Scope.class).encode(due))))
                    .thenApply(Reply.Value.class::isInstance);
        });
    }

    /** After a failure it goes on from where it was. */
    private final class Walk {
        final Scope scope;
        private final StrayResults strays = new StrayResults(calls, shard, gateway.rules());
        private byte[] accounts = {};

        Walk(Scope scope) {
            this.scope = scope;
        }

        CompletableFuture<Boolean> run() {
            return strays.adoptUpTo(scope.untilMicros).thenCompose(_ -> Futures.loop(accounts, this::checkAccounts));
        }

        private CompletableFuture<Optional<byte[]>> checkAccounts(byte[] cursor) {
            accounts = cursor;
            return calls.read(shard, new Query.Ties(shard, cursor)).thenCompose(reply -> {
                var page = (Reply.Ties) reply;
                return Futures.all(page.ties(), tie -> listIfOpenedTwice(tie.account()))
                        .thenApply(_ -> Optional.of(page.cursor()).filter(next -> next.length > 0));
            });
        }

        /** A second opening gave the home its opening balance, unless a further mending has left that bare. */
        private CompletableFuture<Reply> listIfOpenedTwice(String account) {
            return gateway.spans.home(account, 0)
                    .thenCompose(home -> home
                            .filter(found -> found.home().openingBalance() > 0
                                    || (found.home().created() == 0 && !found.kind().unlimited()))
                            .map(new OldOpenings(calls)::all).orElseGet(() -> completedFuture(List.of())))
                    .thenCompose(openings -> openings.size() < 2
                            ? completedFuture(Reply.OK)
                            : calls.write(shard, new Command.Flag(Case.Kind.CONTRADICTION, account,
                                    "a forced quorum brought back its opening balance after that had been paid again;"
                                            + " keep only one of " + openings.stream()
                                                    .map(new Ids(gateway.rules())::format).sorted().toList())));
        }
    }
}
