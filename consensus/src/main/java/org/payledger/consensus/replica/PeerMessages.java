package org.payledger.consensus.replica;

import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.consensus.replica.Halt.Remedy;
import org.payledger.consensus.replica.Opening.Plan;

/** Takes what peers send to a replica, on its loop, and settles whose lineage goes on before Raft sees a message. */
final class PeerMessages {
    private final LocalReplica<?> replica;
    private final Site site;
    private final ForcedQuorum forceRequest;
    private final Repair repair;
    private final Rescue rescue;

    PeerMessages(LocalReplica<?> replica, ForcedQuorum forceRequest, Repair repair, Rescue rescue) {
        this.replica = replica;
        this.forceRequest = forceRequest;
        this.repair = repair;
        this.rescue = rescue;
        site = replica.site;
    }

    /** Takes a peer's message. */
    void receive(int from, Wire.Packet packet) {
        Message message = packet.message();
        Lineage lineage = replica.lineage();
        Run<?> running = replica.run();
        if (packet.lineage().overrules(lineage) && !packet.overrules(lineage)) {
            Leadership leadership = running == null ? null : running.serving();
            if (leadership != null) leadership.refusedBy(from);
            return;
        }
        if (running == null) {
            if (message == null) return;
            if (packet.lineage().equals(lineage)) rescue.receive(from, lineage, message);
            repair.receive(from, lineage, packet.lineage(), message);
        } else if (packet.lineage().overrules(lineage)) {
            if ((running.holdsUnfencedHistory() || forceRequest.isPledged()) && !packet.showsLeader()) return;
            replica.restart(Plan.overruled(lineage, running.raft.log(), packet.lineage()),
                    "a forced quorum has overruled it");
        } else if (lineage.overrules(packet.lineage())) {
            boolean led = running.raft.leader() != Raft.NOBODY;
            if (packet.isFromLeader() && joinIfStray(running, packet.lineage(), false)) return;
            if (packet.isFromLeader() && !led && lineage.disputes(packet.lineage()))
                running.lookout.yieldTo(packet.lineage(), running);
            // Hearsay does not set a survivor's copy aside, since nobody may hold that lineage any more.
            if (message != null && !(hasOnlyHearsay(running) && packet.lineage().forcedQuorums() > 0))
                site.send(from, Wire.Packet.overruling(lineage, led));
        } else if (message != null) {
            running.receive(from, message);
        }
    }

    /** Answers a peer's request. */
    CompletableFuture<byte[]> answer(int from, Request request) {
        Lineage lineage = replica.lineage();
        Run<?> run = replica.run();
        return switch (request) {
            case Request.ForceProposal proposal -> ForceProposals.hear(site, from, proposal, () -> replica);
            case Request.Excuse(boolean running, Lineage theirs) -> {
                Leadership leadership = run == null || (theirs != null && theirs.overrules(lineage))
                        ? null
                        : run.serving();
                yield answer(run == null || leadership == null
                        ? Request.Answer.NOT_EXCUSED
                        : run.selfCheck.excuse(leadership.leader, from, running));
            }
            case Request.Compare _ -> run == null
                    ? Jobs.refusal(LocalReplica.NOT_RUNNING)
                    : CompletableFuture.completedFuture(Wire.LINEAGES.encode(run.lookout.lineageShown(run)));
            case Request.Release _ -> {
                forceRequest.releasedBy(from);
                yield answer(Request.Answer.AGREED);
            }
            case Request.Whence _ -> CompletableFuture.completedFuture(OriginFile.CODEC.encode(replica.origin()));
            case Request.Copying(long index) -> run == null
                    ? Jobs.refusal(LocalReplica.NOT_RUNNING)
                    : answer(run.checkpointer.copiers.hear(from, index, site.loop().nanoTime())
                            ? Request.Answer.AGREED
                            : Request.Answer.HAS_MORE);
            case Request.OfCheckpoint part ->
                run == null ? Jobs.refusal(LocalReplica.NOT_RUNNING) : run.checkpointer.serve(part);
        };
    }

    /** Says whether a peer may go on alone, as far as this replica's own files go. */
    Verdict judge(int from, Request.ForceProposal proposal, ForceProposals.Found found) {
        Run<?> run = replica.run();
        if (run != null && proposal.purpose() != Request.Purpose.INQUIRE && !forceRequest.isDecided()
                && !found.leftovers()
                && joinIfStray(run, proposal.lineage(), proposal.lineage().forcedQuorums() > 0))
            return Verdict.of(site, Request.Answer.NOT_YET);
        Halt why = replica.halt();
        if (run != null || forceRequest.isDecided() || (why != null && why.remedy == Remedy.FILL && !found.log())) {
            return forceRequest.judge(from, proposal, run, found.leftovers());
        }
        return why == null || why.remedy == Remedy.RESTART
                ? Verdict.of(site, Request.Answer.NOT_YET)
                : ForceProposals.unreadable(site, why.reason());
    }

    /**
     * Gives up a lineage that it took from a survivor which has itself been given up, if it holds nothing of it.
     *
     * @param isChosen whether an operator has chosen a forced copy of the other, so that their dates do not matter
     */
    private boolean joinIfStray(Run<?> running, Lineage later, boolean isChosen) {
        Lineage own = replica.lineage();
        if (!hasOnlyHearsay(running) || !(isChosen ? own.overrules(later) : own.disputes(later))) return false;
        replica.restart(new Plan.Join(later), "a later forced quorum wants it");
        return true;
    }

    /** Whether it has neither an entry nor a leader of its lineage. */
    private static boolean hasOnlyHearsay(Run<?> running) {
        return running.raft.leader() == Raft.NOBODY && running.raft.log().last().index() == 0;
    }

    private static CompletableFuture<byte[]> answer(Request.Answer answer) {
        return CompletableFuture.completedFuture(Wire.ANSWERS.encode(answer));
    }
}
