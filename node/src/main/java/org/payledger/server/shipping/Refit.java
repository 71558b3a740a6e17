package org.payledger.server.shipping;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.Consensus;
import org.payledger.ledger.gateway.recovery.Dependants;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.LastState;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.DependantsSurvey;
import org.payledger.server.host.ShardHost;
import org.payledger.server.shipping.ArchiveCheck.Need;
import org.payledger.server.shipping.ArchiveTerms.Preference;

/**
 * Makes a replica fit its shard's {@link Dependants}, so that it can end a forced quorum which those have begun. It gets as much of the
 * archive as fits, even if it has had more. The only other way on is a restore, to an earlier time still.
 *
 * @param consensus the node's directory of logs
 */
record Refit(DependantsSurvey survey, Dependants dependants, ArchiveCheck check, Fetch fetch, Path consensus) {
    /** It comes before the fetch of a log, which then takes nothing that does not fit. */
    CompletableFuture<?> within(LastState end, ArchiveTerms terms) {
        LastState state = end.withCheckpoint().orElse(null);
        if (dependants.all().isEmpty() || state == null) return Chore.DONE;
        ShardHost host = fetch.host();
        return check.needOf(host, state, terms).thenCompose(need -> own().thenComposeAsync(own -> {
            boolean mayGoBack = need != Need.OPERATORS_CHOICE && terms.preference() != Preference.REPLICA
                    && host.replica().appliedLog().history().equals(state.end().history());
            Optional<String> ownMisfit = own.filter(_ -> mayGoBack).flatMap(dependants::misfitOf);
            if (need != Need.FETCH && ownMisfit.isEmpty()) return Chore.DONE;
            return fetch.limitOf(state, each -> dependants.misfitOf(each).isEmpty()).thenCompose(limit -> {
                Optional<String> misfit = Optional.ofNullable(limit.beyond()).flatMap(dependants::misfitOf)
                        .or(() -> ownMisfit);
                boolean goesBack = ownMisfit.isPresent();
                Milestones within = limit.within();
                if (misfit.isEmpty() || within == null || (goesBack && !dependants.areServedBy(within)))
                    return Chore.DONE;
                return fetch.upTo(state, limit.index(), goesBack).thenRun(() -> giveUp(state, end, misfit.get()));
            });
        }, check.loop()));
    }

    /** Lets a replica that has all it needs of the archive stand in for the copy on which they have counted, if it fits. */
    CompletableFuture<?> inherit() {
        if (dependants.all().isEmpty()) return Chore.DONE;
        return own().thenComposeAsync(own -> {
            List<Long> ids = own.filter(each -> dependants.misfitOf(each).isEmpty()).map(dependants::forceRequestsFor)
                    .orElse(List.of());
            if (ids.isEmpty()) return Chore.DONE;
            return check.loop().offload(Loop.Workers.URGENT, () -> {
                Consensus.inheritForceRequests(consensus, dependants.shard(), ids);
                return true;
            }).thenRun(() -> survey.standIn(fetch.host(), dependants));
        }, check.loop());
    }

    private void giveUp(LastState state, LastState end, String misfit) {
        check.misfits().put(dependants.shard(), List.of(state.end().hash(), end.end().hash()));
        fetch.news().add("Shard " + dependants.shard() + " has to go on from before a move of slots, since " + misfit
                + ". What it did after that is lost.");
    }

    /** Empty if the replica has no state, or has yet to apply its log. */
    private CompletableFuture<Optional<Milestones>> own() {
        return fetch.host().milestonesAtEnd().thenApply(Optional::of).exceptionally(_ -> Optional.empty());
    }
}
