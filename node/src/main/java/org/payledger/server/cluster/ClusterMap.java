package org.payledger.server.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.net.Address;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.Member.State;
import org.payledger.server.host.log.ClusterVersions;

/**
 * What every node knows of the cluster. Of two maps, the higher version is the later. Methods that change the map
 * throw {@link IllegalArgumentException}, with a message for the operator, if the change makes no sense.
 *
 * @param format the {@link #clusterVersion}, except that version 4 keeps the format 1 of earlier releases
 * @param cluster random, and new after a restore, which keeps the ledger's own id
 * @param replicas how many copies each shard should have
 * @param genesis the slots with which the ledger was made
 * @param slots which shard owns each slot now
 * @param moving the slots that are changing hands
 * @param members by node number
 * @param placements by shard number
 * @param archive null if the cluster has none
 * @param regions null unless the cluster is stretched over some
 */
public record ClusterMap(int format, String cluster, long version, int replicas, LedgerRules rules, SlotMap genesis,
        SlotMap slots, @Nullable SlotMove moving, List<Member> members, List<Placement> placements,
        @Since(6) @Nullable ArchiveSettings archive, @Since(8) @Nullable Regions regions) {
    /** The format of a new cluster's map, and the latest that this release reads. */
    public static final int FORMAT = formatAt(ClusterVersions.THIS_RELEASE.newest());
    static final int FIRST_FORMAT = 1;
    public static final int MAX_SHARDS = 4096;
    /** Each replica costs memory, files and heartbeats, and a shard cannot be removed, so a mistyped count would last. */
    private static final int MAX_REPLICAS_PER_NODE = 256;

    private static final String COPY = "copy-";

    static final Codec<ClusterMap> CODEC = Codec.of(ClusterMap.class);
    private static final Placement UNFOUNDED = new Placement(List.of(), null, List.of());

    public ClusterMap {
        require(format == formatAt(format) && format <= FORMAT,
                "the cluster map has format " + format + ", and this release knows none after " + FORMAT);
        members = List.copyOf(members);
        placements = List.copyOf(placements);
    }

    /** A map with no archive. */
    public ClusterMap(int format, String cluster, long version, int replicas, LedgerRules rules, SlotMap genesis,
            SlotMap slots, @Nullable SlotMove moving, List<Member> members, List<Placement> placements) {
        this(format, cluster, version, replicas, rules, genesis, slots, moving, members, placements, null, null);
    }

    /** The map of a cluster with no nodes yet. Add them, then {@linkplain #founded found} it. */
    public static ClusterMap empty(int replicas, LedgerRules rules, SlotMap genesis, SlotMap slots) {
        require(replicas == 1 || replicas == 3 || replicas == 5, "a shard has 1, 3 or 5 replicas");
        return new ClusterMap(FORMAT, UUID.randomUUID().toString(), 1, replicas, rules, genesis, slots, null, List.of(),
                Collections.nCopies(slots.shards(), UNFOUNDED));
    }

    /** The same new cluster, as a copy of a ledger. Its id says so, and is in each of its archives and backups. */
    public ClusterMap asCopy() {
        return new ClusterMap(format, COPY + cluster, version, replicas, rules, genesis, slots, moving, members,
                placements, archive, regions);
    }

    public static boolean isCopy(String cluster) {
        return cluster.startsWith(COPY);
    }

    /**
     * The most that a cluster gets unasked: one for each cell, so that no node holds two replicas. Four or five nodes get three, so that none is idle.
     * Shards can be added but not removed, and each one thins every node's batches.
     */
    public static int defaultShards(int nodes) {
        return nodes == 4 || nodes == 5 ? 3 : Math.max(1, nodes / 3);
    }

    /** The first map of a cluster: every node is active, and every shard is at its goal. */
    public ClusterMap founded() {
        require(members.size() >= replicas, replicas + " replicas need at least " + replicas + " nodes");
        var started = with(members.stream().map(member -> member.with(State.ACTIVE)).toList(), placements);
        require(regions == null || regions.order().stream().allMatch(started::hasActiveNodeIn),
                "each region needs a node");
        var planned = Planner.plan(started);
        return planned.with(planned.members,
                planned.placements.stream().map(shard -> new Placement(shard.goal(), null, shard.goal())).toList());
    }

    /** The version that the nodes have agreed on, whose rules and formats are switched on. */
    public int clusterVersion() {
        return Math.max(format, ClusterVersions.FIRST);
    }

    private static int formatAt(int clusterVersion) {
        return clusterVersion > ClusterVersions.FIRST ? clusterVersion : FIRST_FORMAT;
    }

    public ClusterMap atClusterVersion(int next) {
        return new ClusterMap(formatAt(next), cluster, version, replicas, rules, genesis, slots, moving, members,
                placements, archive, regions);
    }

    public Member member(int node) {
        require(node >= 0 && node < members.size(), "there is no node " + node);
        return members.get(node);
    }

    /** The nodes that have not been removed. */
    public List<Member> present() {
        return members.stream().filter(member -> member.state() != State.REMOVED).toList();
    }

    /** Whether a node is dead, and all its replicas have been rebuilt elsewhere. Nothing waits for such a node. */
    public boolean isVacated(Member node) {
        return node.state() == State.DEAD && !involves(node.id());
    }

    /** Whether a node is joining, or has left or is about to with no shard. Only such a one may never have read the register. */
    boolean mayNeverHaveStarted(int node) {
        return switch (member(node).state()) {
            case JOINING, REMOVED -> true;
            case DRAINING -> !involves(node);
            case ACTIVE, DEAD -> false;
        };
    }

    /** Whether a node holds some shard, or is going to. */
    boolean involves(int node) {
        return placements.stream().anyMatch(shard -> shard.goal().contains(node) || shard.holders().contains(node));
    }

    /** The nodes that run a replica of a shard; none if this map is too old to know the shard. */
    public List<Integer> holdersOf(int shard) {
        return shard < placements.size() ? placements.get(shard).holders() : List.of();
    }

    /** The node that should lead a shard, or -1 while that node holds no replica of it. */
    public int preferredLeaderOf(int shard) {
        if (shard >= placements.size()) return -1;
        Placement placement = placements.get(shard);
        return leaderFirst(placement).stream().limit(1).filter(placement.members()::contains).findAny().orElse(-1);
    }

    /** Each shard's goal, with the node first that is expected to lead it now. */
    public List<List<Integer>> leadersFirst() {
        return placements.stream().map(this::leaderFirst).toList();
    }

    private List<Integer> leaderFirst(Placement placement) {
        return regions == null
                ? placement.goal()
                : placement.goal().stream().sorted(Comparator.comparing(this::isFar)).toList();
    }

    /** Whether a node is outside the leading region. None is in a cluster that lists no regions. */
    public boolean isFar(int node) {
        return regions != null && !member(node).zone().equals(regions.leading());
    }

    /** How many regions should lead rather than a node's, once a leader has been lost. */
    public int regionsBefore(int node, int leader) {
        return rankOf(node) - (rankOf(leader) < rankOf(node) ? 1 : 0);
    }

    /** The place of a node's region in their order. All nodes share the first in a cluster that lists none. */
    int rankOf(int node) {
        return regions == null || node >= members.size() ? 0 : regions.rankOf(member(node).zone());
    }

    /** Each shard's {@link Gateways}. Nodes that were added only to take callers are chosen first. */
    public List<List<Integer>> gateways() {
        return Gateways.choose(
                members.stream().filter(member -> member.state() == State.ACTIVE && !isFar(member.id()))
                        .sorted(Comparator.comparing(Member::takesReplicas)).map(Member::id).toList(),
                leadersFirst());
    }

    public List<Integer> shardsOn(int node) {
        return IntStream.range(0, placements.size()).filter(shard -> holdersOf(shard).contains(node)).boxed().toList();
    }

    /** Whether a shard was added, and no move of slots to it has ended. */
    public boolean isNew(int shard) {
        return shard >= slots.shards();
    }

    /** The new shards whose founders have been named, and which a node holds or is meant to. */
    public List<Integer> newShardsFor(int node) {
        return IntStream.range(slots.shards(), placements.size())
                .filter(shard -> !holdersOf(shard).isEmpty()
                        && placements.get(shard).involved().anyMatch(other -> other == node))
                .boxed().toList();
    }

    /** Whether a shard's founders have been named, and it has not yet been seen to run on all of them. */
    public boolean isFounding(int shard) {
        Placement placement = placements.get(shard);
        return placement.members().size() < replicas && placement.holders().size() == replicas
                && !hasSlots(shard);
    }

    /** Whether a shard owns slots, or is being given some. */
    public boolean hasSlots(int shard) {
        return SlotMove.counts(slots, placements.size())[shard] > 0 || (moving != null && moving.target() == shard);
    }

    /** Whether a shard has been seen to run, so that it may hold data. */
    boolean isFounded(int shard) {
        return !holdersOf(shard).isEmpty() && !isFounding(shard);
    }

    /** Whether no node is joining or leaving, and every replica and slot is where it should be. */
    public boolean isSettled() {
        return members.stream().noneMatch(member -> member.state() == State.JOINING || member.state() == State.DRAINING)
                && placements.stream().allMatch(Placement::isSettled) && areSlotsEven();
    }

    /** The slots as they will be when the present move has ended. */
    public SlotMap slotsAfterMove() {
        return moving == null ? slots : slots.assign(moving.from(), moving.to(), moving.target());
    }

    /** The slots after the present move, among all the shards that a move which this map has not heard of could reach. */
    public SlotMap slotsAmongFounded() {
        SlotMap next = slotsAfterMove();
        int shards = next.shards();
        while (isFounded(shards))
            shards++;
        return shards == next.shards() ? next : new SlotMap(next.version(), shards, next.ranges());
    }

    /** Whether a new shard waits for a vacated node, which {@link #withShards} would remove. */
    public boolean awaitsVacated() {
        return isNew(placements.size() - 1) && members.stream().anyMatch(this::isVacated);
    }

    public boolean areSlotsEven() {
        return moving == null && slotsToMove() == 0;
    }

    public int slotsToMove() {
        return Arrays.stream(SlotMove.surpluses(slots, placements.size())).filter(surplus -> surplus > 0).sum();
    }

    public List<Integer> neighboursOf(int node) {
        return placements.stream().filter(shard -> shard.involved().anyMatch(other -> other == node))
                .flatMap(Placement::involved).filter(other -> other != node).distinct().toList();
    }

    /** Adds a node, which takes the next number and is given shards once it starts. Until then a repeat does nothing. */
    public ClusterMap adding(String url, Address peer, String zone, @Nullable Integer replaces) {
        var added = new Member(members.size(), url, peer, zone, State.JOINING, Member.NO_CELL, replaces);
        for (Member other : present()) {
            if (other.equals(new Member(other.id(), url, peer, zone, State.JOINING, Member.NO_CELL, replaces)))
                return this;
        }
        require(replaces == null || member(replaces).state() != State.REMOVED,
                "node " + replaces + " has been removed");
        require(replaces == null || member(replaces).takesReplicas(), "node " + replaces
                + " only takes callers: let the new one join with a token and --no-replicas, and drain the old one");
        require(replaces == null || regions == null || !isListed(member(replaces))
                || member(replaces).zone().equals(zone),
                "a node must be replaced in its own region. To replace a region, add nodes and run `payledger cluster regions`");
        return appending(added, List.of());
    }

    /** Adds a node that has a token. It may have the address of a node that is silent, as a machine's replacement often does. */
    ClusterMap admitting(String url, Address peer, String zone, Member.Admission admission, List<Integer> silent) {
        var added = new Member(members.size(), url, peer, zone, State.JOINING, Member.NO_CELL, null, admission);
        require(peer.isLoopback() == members.getFirst().peer().isLoopback(),
                "a cluster's nodes are all on loopback, or none is");
        return appending(added, silent);
    }

    /** Why no node could serve at these addresses, if that is so. */
    public static Optional<String> faultOfSite(String url, Address peer) {
        var node = new Member(0, url, peer, "", State.JOINING, Member.NO_CELL, null);
        if (node.http().equals(peer)) return Optional.of("a node needs one port for clients and another for its peers");
        return url.startsWith("https") && node.addresses().stream().anyMatch(address -> address.host().endsWith("."))
                ? Optional
                        .of("no certificate can name a host that ends with a dot, as in " + url + ": leave the dot out")
                : Optional.empty();
    }

    private ClusterMap appending(Member added, List<Integer> gone) {
        faultOfSite(added.url(), added.peer()).ifPresent(fault -> {
            throw new IllegalArgumentException(fault);
        });
        // A node with no zone shares one with no other, so it could be given a second replica in its true zone.
        require(!added.zone().isEmpty() || members.isEmpty()
                || present().stream().anyMatch(other -> other.zone().isEmpty()),
                "every node has a zone, so give the new one's, as HOST@ZONE or, with a token, --zone");
        for (Member other : present()) {
            for (Address address : added.addresses()) {
                require(!other.listensAt(address) || gone.contains(other.id()),
                        "node " + other.id() + " already has the address " + address);
            }
        }
        var next = new ArrayList<>(members);
        next.add(added);
        return with(next, placements);
    }

    /** Whether a forced quorum explains why this map lacks a node that another map has. */
    boolean hasLostAdditionOf(int node, ClusterMap other) {
        return node >= members.size() && node < other.members.size() && cluster.equals(other.cluster)
                && era() > other.era();
    }

    /**
     * Takes back a node whose addition a forced quorum has lost, with those numbered before it. They join as new nodes do.
     *
     * @param overruled the map that the node still has
     */
    ClusterMap readmitting(int node, ClusterMap overruled) {
        var next = new ArrayList<>(members);
        for (int id = members.size(); id <= node; id++) {
            Member lost = overruled.member(id);
            boolean gone = lost.state() == State.REMOVED || lost.state() == State.DRAINING || hasAddressOf(lost);
            next.add(lost.with(gone ? State.REMOVED : State.JOINING).inCell(Member.NO_CELL));
        }
        return with(next, placements);
    }

    /** Whether some node listens where this one does. */
    boolean hasAddressOf(Member node) {
        return present().stream().anyMatch(node::sharesAddressWith);
    }

    /** Whether a node's address has gone to one that joined later, which answers there in its place. */
    public boolean isSuperseded(Member node) {
        return present().stream().anyMatch(other -> other.id() > node.id() && other.admission() != null
                && other.sharesAddressWith(node));
    }

    /** Gives shards to a node that has started, unless it is leaving. */
    ClusterMap started(int node) {
        Member member = member(node);
        if (member.state() == State.DEAD) return Succession.returned(this, member);
        if (member.state() != State.JOINING) return this;
        return Planner.plan(relieving(member.with(State.ACTIVE), member.replaces()));
    }

    /** A node that never started passes on the place that it was to take. */
    private ClusterMap relieving(Member heir, @Nullable Integer node) {
        if (node == null || member(node).state() == State.REMOVED) return with(heir);
        Member old = member(node);
        return with(old.with(State.DRAINING)).relieving(heir.inCell(old.cell()),
                old.state() == State.JOINING ? old.replaces() : null);
    }

    /**
     * Takes a silent node's shards from it, unless half of its zone is dead already, and not replaced. The rest of a zone must take what
     * its dead held, and an outage of the zone would heap every shard on its last few nodes. Nor may the rebuilding give one zone
     * a shard's majority, which could then acknowledge payments alone.
     */
    public ClusterMap dead(int node) {
        return mayGiveUp(node) ? Planner.plan(with(member(node).with(State.DEAD))) : this;
    }

    boolean mayGiveUp(int node) {
        Member silent = member(node);
        List<State> zone = members.stream().filter(other -> other.zone().equals(silent.zone()) && other.takesReplicas())
                .filter(other -> other.state() == State.ACTIVE
                        || (other.state() == State.DEAD && !Succession.hasHeir(this, other.id())))
                .map(Member::state).toList();
        boolean room = !silent.takesReplicas()
                || Collections.frequency(zone, State.DEAD) < Math.max(1, zone.size() / 2);
        return silent.state() == State.ACTIVE && room && ZoneSpread.canSpare(this, silent);
    }

    public ClusterMap draining(int node) {
        Member member = member(node);
        if (member.state() == State.DRAINING || member.state() == State.REMOVED) return this;
        var next = with(member.with(State.DRAINING));
        boolean neverCounted = !member.takesReplicas() || (member.state() == State.JOINING && !involves(node));
        require(neverCounted || regions == null || !isListed(member) || next.hasActiveNodeIn(member.zone()),
                "draining node " + node + " would leave no node in the region " + member.zone()
                        + ": add one there first, or list another region with `payledger cluster regions`");
        require(neverCounted || next.active().size() >= replicas,
                "draining node " + node + " would leave fewer than " + replicas
                        + " active nodes: add one first");
        return Planner.plan(next);
    }

    /** Drains every node of a zone, or none. */
    public ClusterMap draining(String zone) {
        require(members.stream().anyMatch(node -> node.zone().equals(zone)), "no node is in the zone " + zone);
        require(regions == null || !regions.order().contains(zone),
                zone + " is one of the regions: list another in its place with `payledger cluster regions` first");
        ClusterMap next = this;
        for (Member node : members) {
            if (node.zone().equals(zone)) next = next.draining(node.id());
        }
        return next;
    }

    /**
     * Stretches the cluster over some zones, and has the first that is fit lead. With none, replicas and leaders are spread over all
     * zones again. A map that has no nodes yet only keeps the list.
     */
    public ClusterMap withRegions(List<String> order) {
        if (order.isEmpty()) return regions == null ? this : Planner.plan(in(null));
        require(clusterVersion() >= Gateway.VERSION_8,
                "regions cannot be listed during an upgrade: run `payledger cluster finalize` first");
        require(replicas > 1, "a cluster with one replica of each shard cannot have regions");
        require(order.size() == replicas,
                "each region holds one of a shard's " + replicas + " replicas, so list " + replicas + " regions");
        // Callers stay with the leaders until those have moved.
        var next = in(new Regions(order,
                regions != null && order.contains(regions.leading()) ? regions.leading() : order.getFirst()));
        if (members.isEmpty()) return next;
        for (String zone : order) {
            require(next.hasActiveNodeIn(zone) || (regions != null && regions.order().contains(zone)),
                    "no node that takes replicas has started in the zone " + zone);
        }
        return Planner.plan(next);
    }

    /**
     * Raises the number of shards. The new ones are founded and given slots in the background. They would wait for each
     * {@linkplain #isVacated vacated} node, so those are removed, as they are by a repeat while some shard is still new.
     */
    public ClusterMap withShards(int count) {
        require(count >= placements.size(),
                "there are already " + placements.size() + " shards, and none can be removed");
        require(count == placements.size() || format == FORMAT,
                "shards cannot be added during an upgrade: run `payledger cluster finalize` first");
        require(count <= MAX_SHARDS, "there can be at most " + MAX_SHARDS + " shards");
        require(count == placements.size() || active().size() >= replicas,
                "new shards need " + replicas + " active nodes");
        int most = Math.max(placements.size(), active().size() * MAX_REPLICAS_PER_NODE / replicas);
        require(count <= most,
                "a node may be given " + MAX_REPLICAS_PER_NODE + " replicas, so these nodes can hold at most "
                        + most + " shards: add nodes first");
        var next = new ArrayList<>(placements);
        next.addAll(Collections.nCopies(count - placements.size(), UNFOUNDED));
        return Planner.plan(with(members.stream()
                .map(node -> isNew(count - 1) && isVacated(node) ? node.with(State.REMOVED) : node).toList(), next));
    }

    public ClusterMap withArchive(@Nullable ArchiveSettings next) {
        require(next == null || clusterVersion() >= ArchiveSettings.FIRST_VERSION,
                "an archive cannot be set during an upgrade: run `payledger cluster finalize` first");
        return new ClusterMap(format, cluster, version, replicas, rules, genesis, slots, moving, members, placements,
                next, regions);
    }

    /** The nodes that can be given replicas. */
    List<Member> active() {
        return members.stream().filter(member -> member.state() == State.ACTIVE && member.takesReplicas()
                && isListed(member)).toList();
    }

    public boolean hasActiveNodeIn(String zone) {
        return active().stream().anyMatch(node -> node.zone().equals(zone));
    }

    /** Whether a node is in one of the regions, if there are any. */
    boolean isListed(Member node) {
        return regions == null || regions.order().contains(node.zone());
    }

    ClusterMap in(@Nullable Regions next) {
        return new ClusterMap(format, cluster, version, replicas, rules, genesis, slots, moving, members, placements,
                archive, next);
    }

    public ClusterMap with(int shard, Placement placement) {
        var next = new ArrayList<>(placements);
        next.set(shard, placement);
        return with(members, next);
    }

    public ClusterMap with(SlotMap nextSlots, @Nullable SlotMove nextMove) {
        return new ClusterMap(format, cluster, version, replicas, rules, genesis, nextSlots, nextMove, members,
                placements, archive, regions);
    }

    public ClusterMap with(List<Member> nextMembers, List<Placement> nextPlacements) {
        return new ClusterMap(format, cluster, version, replicas, rules, genesis, slots, moving, nextMembers,
                nextPlacements, archive, regions);
    }

    /**
     * This map as the next version, in which drained nodes have been removed, unless {@link Drains} does that. A removed node whose old replica has been forced
     * is drained again, even if its address has been given to a node that was then lost.
     */
    ClusterMap published() {
        Set<Integer> involved = placements.stream().flatMap(Placement::involved).collect(Collectors.toSet());
        List<Member> next = members.stream().map(member -> switch (member.state()) {
            case DRAINING ->
                involved.contains(member.id()) || drainsAwaitArchive() ? member : member.with(State.REMOVED);
            case REMOVED -> involved.contains(member.id()) ? member.with(State.DRAINING) : member;
            case JOINING, ACTIVE, DEAD -> member;
        }).toList();
        return new ClusterMap(format, cluster, version + 1, replicas, rules, genesis, slots, moving, next, placements,
                archive, regions);
    }

    private boolean drainsAwaitArchive() {
        return archive != null && clusterVersion() >= Gateway.VERSION_9;
    }

    /** The nodes that are being drained, and that no shard lists any more. */
    public List<Integer> relieved() {
        return members.stream().filter(node -> node.state() == State.DRAINING && !involves(node.id())).map(Member::id)
                .toList();
    }

    /** This map at the start of an {@link Era}, or of the one after its own if a wrong clock has made that no earlier. */
    ClusterMap beginning(long era) {
        return new ClusterMap(format, cluster, Era.firstVersion(Math.max(era, era() + 1)), replicas, rules, genesis,
                slots, moving, members, placements, archive, regions);
    }

    public long era() {
        return Era.of(version);
    }

    public ClusterMap with(Member member) {
        var next = new ArrayList<>(members);
        next.set(member.id(), member);
        return with(next, placements);
    }

    private static void require(boolean condition, String message) {
        if (!condition) throw new IllegalArgumentException(message);
    }
}
