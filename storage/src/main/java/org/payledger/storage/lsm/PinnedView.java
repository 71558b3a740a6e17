package org.payledger.storage.lsm;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Table;
import org.payledger.storage.StoreView;
import org.payledger.storage.ViewTakenBack;

/** A view that its store may take back from any thread. A call that is under way ends first, or stops at its next row. */
final class PinnedView implements StoreView, Integrity.MemoryCheck {
    private static final int ENDED = Integer.MIN_VALUE;

    private final LsmView view;
    private final Consumer<PinnedView> whenReleased;
    /** The calls under way, plus {@link #ENDED} once it is closed or taken back. */
    private final AtomicInteger state = new AtomicInteger();
    private volatile boolean takenBack;

    PinnedView(LsmView view, Consumer<PinnedView> whenReleased) {
        this.view = view;
        this.whenReleased = whenReleased;
    }

    void takeBack() {
        takenBack = true;
        close();
    }

    @Override
    public void close() {
        if (state.getAndUpdate(calls -> calls | ENDED) == 0) release();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        enter();
        try {
            return view.get(table, key);
        } finally {
            leave();
        }
    }

    @Override
    public boolean find(Table table, byte[] key, int keyLength, Slice value) {
        enter();
        try {
            return view.find(table, key, keyLength, value);
        } finally {
            leave();
        }
    }

    @Override
    public boolean prefetch(Table table, Keys keys) {
        enter();
        try {
            return view.prefetch(table, keys);
        } finally {
            leave();
        }
    }

    @Override
    public void readTogether(Table table, Keys keys) {
        enter();
        try {
            view.readTogether(table, keys);
        } finally {
            leave();
        }
    }

    @Override
    public boolean isResident(Table table) {
        enter();
        try {
            return view.isResident(table);
        } finally {
            leave();
        }
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        scanSince(table, from, Long.MIN_VALUE, visitor);
    }

    @Override
    public void scanSince(Table table, byte[] from, long micros, RowVisitor visitor) {
        enter();
        try {
            view.scanSince(table, from, micros, (key, value) -> {
                requireOpen(state.get());
                return visitor.visit(key, value);
            });
        } finally {
            leave();
        }
    }

    @Override
    public void forEachValue(Table table, Consumer<Slice> visitor) {
        enter();
        try {
            view.forEachValue(table, value -> {
                requireOpen(state.get());
                visitor.accept(value);
            });
        } finally {
            leave();
        }
    }

    @Override
    public void run() {
        enter();
        try {
            for (TreeReader tree : view.trees)
                tree.checkMemory(() -> requireOpen(state.get()));
        } finally {
            leave();
        }
    }

    @Override
    public long journalWork() {
        return view.journalWork();
    }

    @Override
    public long lastPosition() {
        return view.lastPosition();
    }

    @Override
    public boolean prefetchRecord(long position) {
        enter();
        try {
            return view.prefetchRecord(position);
        } finally {
            leave();
        }
    }

    @Override
    public byte[] read(long position) {
        enter();
        try {
            return view.read(position);
        } finally {
            leave();
        }
    }

    @Override
    public void read(long position, Slice record) {
        enter();
        try {
            view.read(position, record);
        } finally {
            leave();
        }
    }

    private void enter() {
        int calls;
        do {
            calls = state.get();
            requireOpen(calls);
        } while (!state.compareAndSet(calls, calls + 1));
    }

    private void leave() {
        if (state.decrementAndGet() == ENDED) release();
    }

    private void requireOpen(int calls) {
        if (calls >= 0) return;
        throw takenBack
                ? new ViewTakenBack()
                : new IllegalStateException("the view is closed");
    }

    private void release() {
        view.close();
        whenReleased.accept(this);
    }
}
