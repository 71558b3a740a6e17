package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.engine.EngineParts;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Position;

/** The library's handles on a checkpoint. It needs only their position and members, and never sees their files. */
final class Snapshots {
    private Snapshots() {}

    static final class Reader extends SnapshotReader implements Inert {
        private final Manifest manifest;
        private final Checkpoints.@Nullable Pin pin;

        Reader(Manifest manifest, Checkpoints.@Nullable Pin pin) {
            this.manifest = manifest;
            this.pin = pin;
        }

        @Override
        public SnapshotMeta load() {
            return SnapshotMeta.newBuilder().setLastIncludedIndex(manifest.index())
                    .setLastIncludedTerm(manifest.last().term())
                    .addAllPeers(Peers.names(manifest.configuration().members()))
                    .addAllOldPeers(Peers.names(manifest.configuration().former())).build();
        }

        @Override
        public String generateURIForCopy() {
            return getPath();
        }

        @Override
        public String getPath() {
            return Long.toString(manifest.index());
        }

        @Override
        public void close() {
            if (pin != null) pin.close();
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String name) {
            return null;
        }
    }

    static final class Writer extends SnapshotWriter implements Inert {
        private final EngineParts parts;

        Writer(EngineParts parts) {
            this.parts = parts;
        }

        /** The library calls this once the state machine has filled the draft. */
        @Override
        public boolean saveMeta(SnapshotMeta meta) {
            var last = new Position(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
            var members = new Configuration(Peers.named(meta.getPeersList()), Peers.named(meta.getOldPeersList()));
            return LogAdapter.attempt(parts.host(), () -> parts.checkpoints().commitDraft(last, members));
        }

        @Override
        public boolean addFile(String name, Message meta) {
            return false;
        }

        @Override
        public boolean removeFile(String name) {
            return false;
        }

        @Override
        public void close(boolean keepDataOnError) {}

        @Override
        public void close() {}

        @Override
        public String getPath() {
            return "draft";
        }

        @Override
        public Set<String> listFiles() {
            return Set.of();
        }

        @Override
        public @Nullable Message getFileMeta(String name) {
            return null;
        }
    }

    /** A copy that is already complete. */
    static final class Copied extends SnapshotCopier {
        private final Reader reader;

        Copied(Reader reader) {
            this.reader = reader;
        }

        @Override
        public SnapshotReader getReader() {
            return reader;
        }

        @Override
        public void start() {}

        @Override
        public void join() {}

        @Override
        public void cancel() {}

        @Override
        public void close() {}
    }
}
