package org.payledger.consensus.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.Task;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;

/**
 * Appends a leader's entry on the caller's thread. The library would wake a thread of its own just to make this call,
 * and has no public way to it. A version that lacks these private members fails here, when the first replica starts.
 */
final class Shortcut {
    private final Constructor<?> item;
    private final Field entry;
    private final Field done;
    private final Field expectedTerm;
    private final Method execute;

    Shortcut() {
        try {
            Class<?> items = Class.forName(NodeImpl.class.getName() + "$LogEntryAndClosure");
            item = items.getDeclaredConstructor();
            entry = items.getDeclaredField("entry");
            done = items.getDeclaredField("done");
            expectedTerm = items.getDeclaredField("expectedTerm");
            execute = NodeImpl.class.getDeclaredMethod("executeApplyingTasks", List.class);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of the consensus library is not supported", e);
        }
        AccessibleObject.setAccessible(new AccessibleObject[]{item, entry, done, expectedTerm, execute}, true);
    }

    /** Does what {@link NodeImpl#apply} would have its thread do, with the same checks of role and term. */
    void apply(NodeImpl node, Task task) {
        LogEntry logged = new LogEntry();
        logged.setData(task.getData());
        try {
            Object queued = item.newInstance();
            entry.set(queued, logged);
            done.set(queued, task.getDone());
            expectedTerm.setLong(queued, task.getExpectedTerm());
            execute.invoke(node, List.of(queued));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("the consensus library failed to append an entry", e);
        }
    }
}
