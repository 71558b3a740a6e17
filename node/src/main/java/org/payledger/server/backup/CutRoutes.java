package org.payledger.server.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Act;
import org.payledger.ledger.protocol.Volume;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;
import org.payledger.server.http.Fields;
import org.payledger.server.http.Lane;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.shipping.Volumes;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.files.Disk;
import org.payledger.storage.lsm.CheckpointFiles;

/** The endpoints that {@code payledger backup} calls. A cut concerns only the replicas on the node that is called. */
public final class CutRoutes {
    public static final String PATH = "/v1/cluster/cuts";
    /** Logs a backup that needs no cut, since the archive has all of it. */
    public static final String BACKUPS = "/v1/cluster/backups";
    /** A file is read in parts of this size. A shorter part is the last. */
    public static final int PART_BYTES = 1 << 18;

    /** The answer to a request for a cut, which names its manifest and its volumes once it is ready. */
    public record CutState(String id, @Nullable String manifest,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<Volume> volumes) {}

    /** Read in place of a file, it gives a {@link CutHash}. A node of release 0.8.0 answers 404. */
    public static final String HASH = "state.hash";

    /**
     * @param isCut whether the cut is ready
     * @param hash of the rows and records in a cut's files, or empty until they have all been read
     * @param origin the node whose work the replica's state is
     */
    public record CutHash(boolean isCut, String hash, int origin) {}

    private interface FileWork {
        Response run() throws IOException;
    }

    private final Cuts cuts;
    private final Volumes volumes;
    private final IntConsumer awaited;
    private final IntFunction<@Nullable ShardHost> hosts;
    /** The objects of old history whose parts are read from their spares. */
    private final Set<String> unmended = ConcurrentHashMap.newKeySet();

    /** @param awaited is told of a shard whose time has yet to pass a cut's */
    public CutRoutes(Cuts cuts, IntFunction<@Nullable ShardHost> hosts, IntConsumer awaited, Volumes volumes) {
        this.volumes = volumes;
        this.awaited = awaited;
        this.cuts = cuts;
        this.hosts = hosts;
    }

    public void addTo(Routes routes) {
        routes.post(PATH, Permission.ADMIN, Logged.BACKUP_TAKE, this::cut);
        routes.post(BACKUPS, Permission.ADMIN, Logged.BACKUP_TAKE, request -> {
            long timeMicros = timeIn(request.fields("time_micros"));
            return request.gateway().log(actOf(request, timeMicros))
                    .thenApply(_ -> Response.of(200, Map.of("time_micros", timeMicros)));
        });
        routes.get(PATH + "/{id}", Permission.ADMIN, _ -> Lane.BACKUPS, this::read);
        routes.delete(PATH + "/{id}", Permission.ADMIN, Logged.NO, request -> {
            cuts.release(request.parameter());
            return Response.of(200, Map.of()).now();
        });
    }

    private CompletableFuture<Response> cut(Request request) {
        Fields body = request.fields("shard", "time_micros");
        int shard = (int) body.integer("shard", 0, ClusterMap.MAX_SHARDS - 1);
        long timeMicros = timeIn(body);
        ShardHost host = hosts.apply(shard);
        if (host == null) throw new Problem(404, "not_found", "this node has no replica of shard " + shard);
        String id = Cuts.idOf(shard, timeMicros);
        Act act = actOf(request, timeMicros);
        return cuts.request(host, timeMicros).thenComposeAsync(ready -> {
            if (!ready) awaited.accept(shard);
            // Every backup has one cut of shard 0, and stops asking for it once it is ready.
            CompletableFuture<?> logged = ready && shard == 0 ? request.gateway().log(act) : completedFuture(true);
            return logged.thenCompose(_ -> offLoop(() -> Response.of(200,
                    new CutState(id, ready ? manifestOf(id) : null, ready ? cuts.volumesOf(id) : null))));
        }, request.eventLoop());
    }

    private static long timeIn(Fields body) {
        return body.integer("time_micros", 1, Long.MAX_VALUE);
    }

    private static Act actOf(Request request, long micros) {
        return Act.by(request.actor(), request.action(), Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString());
    }

    private String manifestOf(String id) throws IOException {
        return Disk.list(cuts.directoryOf(id)).stream().map(file -> file.getFileName().toString())
                .filter(CheckpointFiles::isManifest).findFirst().orElseThrow();
    }

    private CompletableFuture<Response> read(Request request) {
        Query query = request.query("file", "part");
        String name = query.get("file");
        if (name == null || !name.matches("[a-z0-9_-]{1,100}\\.[a-z]{1,20}")) {
            throw Problem.invalid("'file' must be the name of one of the cut's files");
        }
        if (name.equals(HASH))
            return Response.of(200, cuts.hashOf(request.parameter(), request.gateway().rules())).now();
        long offset = (long) query.integer("part", 0, Integer.MAX_VALUE, 0) * PART_BYTES;
        long position = VolumeFiles.positionOf(name).orElse(0);
        for (Volume volume : cuts.volumesOf(request.parameter())) {
            if (!volume.era().covers(position)) continue;
            return offLoop(() -> {
                VolumeFiles files = volumes.at(volume.location(), volume.shard());
                if (offset == 0) {
                    Path scratch = cuts.directoryOf(request.parameter()).resolve(name + ".draft");
                    if (files.mendIfBad(VolumeFiles.Name.of(volume), name, scratch)) unmended.remove(name);
                    else
                        unmended.add(name);
                }
                VolumeFiles sound = unmended.contains(name) ? files.spares() : files;
                return new Response(200, "application/octet-stream", sound.read(name, offset, PART_BYTES));
            });
        }
        Path file = cuts.directoryOf(request.parameter()).resolve(name);
        return offLoop(() -> {
            if (Files.notExists(file)) throw new Problem(404, "not_found", "the cut has no file " + name);
            try (InputStream in = Files.newInputStream(file)) {
                in.skipNBytes(Math.min(offset, Files.size(file)));
                return new Response(200, "application/octet-stream", in.readNBytes(PART_BYTES));
            }
        });
    }

    private static CompletableFuture<Response> offLoop(FileWork work) {
        return CompletableFuture.supplyAsync(() -> {
            try {
                return work.run();
            } catch (IOException e) {
                throw Problem.unavailable("the cut cannot be read: " + e);
            }
        }, task -> Thread.ofPlatform().name("backup").daemon().start(task));
    }
}
