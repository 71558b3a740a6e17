package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.Chunk;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.Stretch;
import org.payledger.server.cluster.Maps;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.simulator.Machine;
import org.payledger.tools.simulation.Durability.StoredLog;

/** Before a force request, has one of a shard's replicas take whatever more the archive holds, as {@code force-quorum} does. */
final class ArchivedCopies {
    private record Asked(NodeProcess node, CopyRequest request, long atNanos) {}

    private static final Pattern ANSWER = Pattern.compile("archive-answer-([0-9]+)\\.draft");

    private final Cluster cluster;
    private final RandomGenerator random;
    private final Map<Integer, Asked> asked = new HashMap<>();
    private final Map<Integer, ArchiveTerms> terms = new HashMap<>();
    /** The answers that a command has read, or that have excused a force request. */
    private final Map<Holder, CopyRequest.Answer> heard = new HashMap<>();
    /** As of the moment of each one's answer, since a damaged archive may change before the next look. */
    private final Map<Holder, Boolean> comparable = new HashMap<>();

    /** When each shard last had a leader. */
    IntToLongFunction ledNanos = _ -> 0;

    ArchivedCopies(Cluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    /** Call it until it says that the force request may be given. Half of the time the operator does without the archive, as after a refusal. */
    boolean areFetched(int shard, List<Holder> copies) {
        if (cluster.map().archive() == null || copies.isEmpty()) return true;
        try {
            Asked open = asked.get(shard);
            if (open == null) {
                terms.remove(shard);
                if (cluster.lineages.hasARivalThatLooksLater(shard))
                    cluster.diary.reached.add(Rare.ARCHIVE_ASKED_BESIDE_A_RIVAL);
                else if (random.nextBoolean()) return true;
                NodeProcess node = cluster.process(copies.get(random.nextInt(copies.size())).node());
                var request = new CopyRequest(NodeProcess.directoryOn(node.machine.disk()), shard);
                cluster.diary.rebuiltFromArchive.add(shard);
                cluster.windows.beforeRename = this::noteIfAnswered;
                terms.put(shard, Optional.ofNullable(cluster.bucket.stale).flatMap(StaleArchives::draw)
                        .orElse(Cluster.naming(cluster.map(), null)));
                request.make(cluster.map(), termsFor(shard));
                asked.put(shard, new Asked(node, request, cluster.scheduler.nowNanos()));
                return false;
            }
            if (open.node.isUp()) {
                CopyRequest.Answer answer = open.request.outcome().orElse(null);
                var copy = new Holder(open.node.id, shard);
                if (answer == null) return false;
                if (StaleArchives.areNamedIn(termsFor(shard))) {
                    // A node that knows of no other archive can only believe the operator.
                    if (answer.stage() != CopyRequest.Stage.DONE
                            || cluster.running().stream().anyMatch(node -> node.map().archive() == null)) {
                        terms.put(shard, Cluster.naming(cluster.map(), null));
                        open.request.make(cluster.map(), termsFor(shard));
                        return false;
                    }
                    cluster.diary.reached.add(Rare.STALE_ARCHIVE_ACCEPTED);
                }
                if (answer.stage() == CopyRequest.Stage.UNDECIDED && termsFor(shard).preference() == null) {
                    terms.put(shard, Cluster.naming(cluster.map(),
                            cluster.lineages.isOfTheLatest(copy) || outlastsADamagedLog(copy) || furthest(shard)
                                    .filter(extent -> cluster.lineages.wasGivenUp(shard, extent.stretch().lineageId()))
                                    .isPresent()
                                            ? ArchiveTerms.Preference.REPLICA
                                            : ArchiveTerms.Preference.ARCHIVE));
                    open.request.make(cluster.map(), termsFor(shard));
                    return false;
                }
                if (answer.news().toString().contains("If that is only behind")
                        && termsFor(shard).preference() != ArchiveTerms.Preference.ARCHIVE) {
                    Aftermath.require(!comparable.computeIfAbsent(copy, this::isComparable),
                            "only a copy that the archive cannot be compared with needs a preference: " + copy);
                    terms.put(shard, Cluster.naming(cluster.map(), ArchiveTerms.Preference.ARCHIVE));
                    open.request.make(cluster.map(), termsFor(shard));
                    return false;
                }
                if (wasTaken(answer)) cluster.diary.reached.add(Rare.COPY_FROM_THE_ARCHIVE);
                if (answer.stage() != CopyRequest.Stage.DONE) {
                    Aftermath.require(excusesFetch(copy, answer, open.atNanos),
                            "a fetch fails only for a true reason: " + copy + ": " + answer + "\n" + cluster);
                    terms.remove(shard);
                }
                heard.put(copy, answer);
            }
            asked.remove(shard);
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void noteIfAnswered(Path file, int node) {
        Matcher answer = ANSWER.matcher(file.getFileName().toString());
        if (!answer.matches()) return;
        var copy = new Holder(node, Integer.parseInt(answer.group(1)));
        comparable.remove(copy);
        if (asked.containsKey(copy.shard()) && cluster.bucket.isDamaged()) comparable.put(copy, isComparable(copy));
    }

    ArchiveTerms termsFor(int shard) {
        return terms.getOrDefault(shard, ArchiveTerms.WITHOUT);
    }

    /** Whether a fault of the archive, or something that the copy lacks, bears a refusal's words out. */
    boolean explains(Holder copy, String refusal, long givenNanos) {
        if (refusal.contains("still gets uploads")) return hasHadAnUpload(copy.shard(), givenNanos);
        if (StaleArchives.bearOut(cluster.bucket, termsFor(copy.shard()), copy.shard(), refusal)) return true;
        return namesAFault(refusal) || !isHeldBy(copy);
    }

    /** Whether the seed has damaged the log of a copy's own lineage, and the copy has more than is left of that. */
    private boolean outlastsADamagedLog(Holder copy) {
        StoredLog log = cluster.lineages.logOf(copy);
        long left = lastIndexOf(copy.shard(), log.lineage());
        return hasLostAChunk(copy.shard()) && left > 0 && log.last().index() > left;
    }

    private boolean hasLostAChunk(int shard) {
        return cluster.bucket.damaged.stream().anyMatch(name -> name.matches(".*/shard-" + shard + "/.*/log/.*"));
    }

    private boolean isComparable(Holder copy) {
        return isHeldBy(copy) || spansLogOf(copy);
    }

    /** Whether sound chunks hold the place of every entry that may be the copy's last committed one. */
    private boolean spansLogOf(Holder copy) {
        StoredLog log = cluster.lineages.logOf(copy);
        if (cluster.bucket.isDamaged() || !log.exists()) return false;
        long earliest = Math.max(1, log.entries().firstKey() - 1);
        return extentsOf(copy.shard()).anyMatch(extent -> extent.stretch().lineageId() == log.lineage().id()
                && extent.checkpoints().stream().anyMatch(checkpoint -> checkpoint.index() < earliest)
                && extent.last() != null && extent.last().last() >= log.last().index());
    }

    private boolean namesAFault(String words) {
        return words.matches(".*simulated:[^:]*: timed out.*")
                || (cluster.bucket.isDamaged() && words.matches(".*simulated:[^:]* is (damaged|missing).*"));
    }

    /** That a copy lacks something is no excuse, since the fetch is there to bring it. */
    private boolean excusesFetch(Holder copy, CopyRequest.Answer answer, long askedNanos) {
        String words = answer.news().toString();
        Optional<Extent> furthest = furthest(copy.shard());
        if (words.contains("still gets uploads")) return hasHadAnUpload(copy.shard(), askedNanos);
        if (words.contains("the shard has a leader")) return ledNanos.applyAsLong(copy.shard()) > askedNanos;
        if (words.matches(".*(has no log of the shard|origin is missing).*")
                && (furthest.isEmpty() || !hadALog(copy.shard(), askedNanos)))
            return true;
        if (words.contains("has yet to open its files")) return cluster.status(copy.node(), copy.shard()).isEmpty();
        if (words.contains("is another archive")) return cluster.bucket.wasDamaged("/origin");
        if (answer.stage() == CopyRequest.Stage.UNDECIDED) {
            return furthest.filter(
                    extent -> extent.stretch().lineageId() != cluster.lineages.logOf(copy).lineage().id()).isPresent();
        }
        return namesAFault(words) || (words.contains("lacks some of that")
                && (furthest.filter(extent -> extent.checkpoints().isEmpty()).isPresent()
                        || hasHadAnUpload(copy.shard(), askedNanos)));
    }

    private boolean hasHadAnUpload(int shard, long sinceNanos) {
        return datesOf("/shard-" + shard + "/").anyMatch(date -> date >= millisAt(sinceNanos));
    }

    private boolean hadALog(int shard, long atNanos) {
        return datesOf("/shard-" + shard + "/.*/log/").anyMatch(date -> date < millisAt(atNanos));
    }

    private LongStream datesOf(String namePart) {
        return cluster.bucket.store.objects.entrySet().stream()
                .filter(object -> object.getKey().matches(".*" + namePart + ".*"))
                .mapToLong(object -> object.getValue().modifiedMillis());
    }

    private static long millisAt(long nanos) {
        return Machine.START.plusNanos(nanos).toEpochMilli();
    }

    /** Whether a lineage's log now ends by an index and shows no damage, since the seed has deleted the rest. */
    boolean wasCutTo(int shard, Lineage lineage, long index) {
        return hasLostAChunk(shard) && extentsOf(shard)
                .filter(extent -> extent.stretch().lineageId() == lineage.id())
                .allMatch(
                        extent -> extent.damage() == null && (extent.last() == null || extent.last().last() <= index));
    }

    /** Whether the present lineage has fenced the shard after a copy's, in a sound archive that the copy's node knows of. */
    boolean bars(Holder copy) {
        try {
            ArchiveSettings settings = Maps.load(cluster.directoryOf(copy)).current().archive();
            if (settings == null || settings.identity() == null || cluster.bucket.isDamaged()) return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Lineage own = cluster.lineages.logOf(copy).lineage();
        return cluster.lineages.latestOf(copy.shard())
                .filter(present -> cluster.lineages.isFenced(copy.shard(), present)).isPresent()
                && (own.forcedQuorums() == 0 || cluster.lineages.isFenced(copy.shard(), own));
    }

    /** The last entry of a lineage that the archive has, or 0 if another lineage has taken the archive over. */
    long lastIndexOf(int shard, Lineage lineage) {
        return furthest(shard).filter(extent -> extent.stretch().forcedQuorums() == lineage.forcedQuorums()
                && extent.stretch().lineageId() == lineage.id()).map(Extent::last).map(Chunk.Head::last).orElse(0L);
    }

    /** Whether a copy has the archive's last entry, and its node knows of every shard. */
    private boolean isHeldBy(Holder copy) {
        StoredLog log = cluster.lineages.logOf(copy);
        long index = lastIndexOf(copy.shard(), log.lineage());
        Position own = log.entries().get(index);
        return index > 0 && index <= log.last().index()
                && (own == null || own.hash() == furthest(copy.shard()).map(Extent::last).orElseThrow().lastHash())
                && cluster.process(copy.node()).map().placements().size() == cluster.map().placements().size();
    }

    private Optional<Extent> furthest(int shard) {
        return extentsOf(shard).filter(extent -> extent.last() != null)
                .max(Comparator.comparing(Extent::stretch, Stretch.BY_RANK)
                        .thenComparingLong(extent -> Objects.requireNonNull(extent.last()).last()));
    }

    private Stream<Extent> extentsOf(int shard) {
        try {
            return new ClusterArchive(cluster.bucket.store, cluster.map().cluster()).shard(shard).survey().stream();
        } catch (IOException _) {
            return Stream.empty();
        }
    }

    /** Says, only once, that a replica is taking or has taken the archive's copy for a request that a dead command had left. */
    boolean endIfServedLate(Holder copy) {
        var request = new CopyRequest(cluster.directoryOf(copy), copy.shard());
        try {
            return request.answer().filter(answer -> wasTaken(answer) || answer.stage() == CopyRequest.Stage.FETCHING)
                    .filter(answer -> !answer.equals(heard.put(copy, answer))).isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean wasTaken(CopyRequest.Answer answer) {
        return answer.news().toString().contains("now has");
    }
}
