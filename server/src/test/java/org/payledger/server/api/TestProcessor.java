package org.payledger.server.api;

/** Sends a node signed notifications in the ledger's own format, for the tests of other packages. */
public record TestProcessor(TestNode node) {
    /** Returns the answer's status. */
    public int report(String notification) {
        return node.signed("/v1/notifications", notification).status();
    }
}
