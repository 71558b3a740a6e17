package org.payledger.tools.chaos.history;

/**
 * One attempt at an operation.
 *
 * @param due when the client first wanted the operation done; its retries keep this time
 */
public record Exchange(Operation operation, int node, long due, long sent, long answered, Reply reply) {
    /** What a checkout is permitted is recorded, and so judged, as anybody's write. */
    public Exchange {
        if (operation instanceof Operation.AtCheckout checkout && checkout.isPermitted()) operation = checkout.write();
    }

    /** An attempt without a final answer may take effect at any later time. */
    public Window window() {
        return new Window(sent, reply.unknown() ? Long.MAX_VALUE : answered);
    }

    @Override
    public String toString() {
        return new Window(sent, answered) + " node " + node + " " + operation + " -> " + reply;
    }
}
