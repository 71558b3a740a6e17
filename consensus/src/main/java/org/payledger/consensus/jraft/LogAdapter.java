package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.engine.EngineHost;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Entry;
import org.payledger.consensus.log.Log;

/**
 * The library's view of a {@link Log}. The latest entries stay in memory, because the library forgets an entry once it
 * is applied and then reads all of it again, for a slower follower or only to learn its term.
 */
final class LogAdapter implements LogStorage {
    private static final int RECENT_BYTES = 8 << 20;
    private static final int RECENT_ENTRIES = 64;

    /** A change to the log. */
    @FunctionalInterface
    interface Write {
        void run() throws IOException;
    }

    private final Log log;
    private final EngineHost host;
    private final NavigableMap<Long, Entry.Data> recent = new TreeMap<>();
    private long recentBytes;
    private volatile long firstIndexNeeded;

    LogAdapter(Log log, EngineHost host) {
        this.log = log;
        this.host = host;
    }

    /** Runs a write, and halts the replica if it fails. The library alone would go on after some failures. */
    static boolean attempt(EngineHost host, Write write) {
        try {
            write.run();
            return true;
        } catch (IOException | RuntimeException e) {
            host.fail(e);
            return false;
        }
    }

    long firstIndexNeeded() {
        return firstIndexNeeded;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        for (Entry.Members change : log.memberChanges()) {
            options.getConfigurationManager().add(new ConfigurationEntry(new LogId(change.index(), change.term()),
                    new com.alipay.sofa.jraft.conf.Configuration(Peers.peers(change.configuration().members())),
                    new com.alipay.sofa.jraft.conf.Configuration(Peers.peers(change.configuration().former()))));
        }
        return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getFirstLogIndex() {
        return log.firstIndex();
    }

    @Override
    public long getLastLogIndex() {
        return log.lastIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        Entry entry = recall(index);
        try {
            if (entry == null) entry = log.read(index);
        } catch (IOException e) {
            host.fail(e);
        }
        return entry == null ? null : convert(entry);
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
        return log.term(index);
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        List<Entry> converted = entries.stream().map(LogAdapter::convert).toList();
        if (!attempt(host, () -> log.append(converted))) return 0;
        remember(converted);
        return entries.size();
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        firstIndexNeeded = firstIndexKept;
        return firstIndexKept <= log.lastIndex() + 1 || reset(firstIndexKept);
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        forgetAll();
        return attempt(host, () -> log.cutAfter(lastIndexKept));
    }

    @Override
    public boolean reset(long nextLogIndex) {
        forgetAll();
        return attempt(host, () -> log.reset(nextLogIndex));
    }

    private synchronized @Nullable Entry recall(long index) {
        return recent.get(index);
    }

    private synchronized void remember(List<Entry> entries) {
        for (Entry entry : entries) {
            if (entry instanceof Entry.Data data) {
                recent.put(data.index(), data);
                recentBytes += data.bytes().remaining();
            }
        }
        while (recent.size() > RECENT_ENTRIES || (recent.size() > 1 && recentBytes > RECENT_BYTES))
            recentBytes -= recent.pollFirstEntry().getValue().bytes().remaining();
    }

    private synchronized void forgetAll() {
        recent.clear();
        recentBytes = 0;
    }

    private static Entry convert(LogEntry entry) {
        LogId id = entry.getId();
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            return new Entry.Members(id.getTerm(), id.getIndex(),
                    new Configuration(Peers.members(entry.getPeers()), Peers.members(entry.getOldPeers())));
        }
        ByteBuffer bytes = Objects.requireNonNullElse(entry.getData(), LogEntry.EMPTY_DATA);
        return new Entry.Data(id.getTerm(), id.getIndex(), bytes.slice());
    }

    private static LogEntry convert(Entry entry) {
        LogEntry converted = new LogEntry();
        converted.setId(new LogId(entry.index(), entry.term()));
        switch (entry) {
            case Entry.Data data -> {
                converted.setType(EntryType.ENTRY_TYPE_DATA);
                converted.setData(data.bytes().slice());
            }
            case Entry.Members(_, _, Configuration configuration) -> {
                converted.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
                converted.setPeers(Peers.peers(configuration.members()));
                if (!configuration.former().isEmpty()) converted.setOldPeers(Peers.peers(configuration.former()));
            }
        }
        return converted;
    }
}
