package org.payledger.server.process;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.consensus.Origin;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.Shard;
import org.payledger.server.audit.Site;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.objects.BadObject;
import org.payledger.server.routing.BackgroundGateway;
import org.payledger.server.shipping.Volumes;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.DurableStore;
import org.payledger.storage.FileCheck;
import org.payledger.storage.StoreView;

/** This node, as its audit sees it. */
public record AuditSite(Maps maps, Hosts hosts, BackgroundGateway background, Volumes volumes) implements Site {
    @Override
    public LedgerRules rules() {
        return maps.current().rules();
    }

    @Override
    public Path findingsFile(int shard) {
        return hosts.storeDirectory(shard).resolve("findings");
    }

    @Override
    public void met(Volume volume, BadObject bad) {
        volumes.met(volume, bad);
    }

    @Override
    public VolumeFiles filesOf(Volume volume) {
        return volumes.at(volume.location(), volume.shard());
    }

    @Override
    public int shards() {
        return maps.current().slots().shards();
    }

    @Override
    public Optional<SlotMap> settledSlots() {
        ClusterMap map = maps.current();
        return map.areSlotsEven() ? Optional.of(map.slots()) : Optional.empty();
    }

    @Override
    public List<Integer> holders(int shard) {
        return maps.current().holdersOf(shard);
    }

    @Override
    public List<Integer> localShards() {
        return hosts.all().stream().map(ShardHost::number).toList();
    }

    @Override
    public boolean leads(int shard) {
        ShardHost host = hosts.get(shard);
        return host != null && host.leads();
    }

    @Override
    public CompletableFuture<StoreView> view(int shard) {
        return locally(shard, (_, store) -> store.view());
    }

    @Override
    public CompletableFuture<Boolean> viewAt(int shard, long timeMicros, Consumer<StoreView> receiver) {
        return locally(shard, (ledger, store) -> ledger.cutAt(timeMicros, () -> receiver.accept(store.view())));
    }

    @Override
    public CompletableFuture<FileCheck> checkFiles(int shard) {
        return locally(shard, (_, store) -> store.checkFiles());
    }

    @Override
    public CompletableFuture<Optional<String>> checkLog(int shard) {
        return onHost(shard, host -> host.replica().checkFiles());
    }

    private <T> CompletableFuture<T> locally(int shard, BiFunction<Shard, DurableStore, T> task) {
        return onHost(shard, host -> host.locally(task));
    }

    private <T> CompletableFuture<T> onHost(int shard, Function<ShardHost, CompletableFuture<T>> task) {
        ShardHost host = hosts.get(shard);
        return host == null
                ? CompletableFuture.failedFuture(new Unavailable("this node has no replica of shard " + shard, false))
                : task.apply(host);
    }

    @Override
    public CompletableFuture<Round> endRound(int shard, @Nullable Encoder spare, int spaceBytes) {
        return locally(shard, (ledger, store) -> new Round(store.view(), ledger.takeReplacedRows(spare, spaceBytes)));
    }

    @Override
    public void stopNotes(int shard) {
        var _ = locally(shard, (ledger, _) -> ledger.takeReplacedRows(null, 0));
    }

    @Override
    public void reportFault(int shard, RuntimeException failure) {
        ShardHost host = hosts.get(shard);
        if (host != null) host.replica().reportFault(failure);
    }

    @Override
    public void suspect(int shard, boolean hasFinding) {
        ShardHost host = hosts.get(shard);
        if (host != null) host.fitness().suspect(hasFinding);
    }

    @Override
    public void rebuild(int shard, String reason) {
        ShardHost host = hosts.get(shard);
        if (host != null) host.replica().rebuild(reason);
    }

    @Override
    public @Nullable Origin origin(int shard) {
        ShardHost host = hosts.get(shard);
        return host == null ? null : host.replica().origin();
    }

    @Override
    public @Nullable Object load(int shard) {
        ShardHost host = hosts.get(shard);
        return host == null ? null : host.load();
    }

    @Override
    public void compared(int shard, Origin copy) {
        ShardHost host = hosts.get(shard);
        if (host != null) host.replica().compared(copy);
    }

    @Override
    public void matchedAll(int shard, Origin copy) {
        ShardHost host = hosts.get(shard);
        if (host != null) host.fitness().whenProved(() -> host.replica().compared(copy));
    }

    @Override
    public <T> CompletableFuture<T> ask(Function<Gateway, CompletableFuture<T>> call) {
        return background.call(call);
    }
}
