package org.payledger.server.http;

/** What the administrative log calls a route's change. Each route that is not a GET must say. */
public enum Logged {
    /** It changes nothing that lasts, or the journal has its own record of it. */
    NO(""),
    API_KEY_CREATE("api_key.create"),
    API_KEY_ENABLE("api_key.enable"),
    API_KEY_REVOKE("api_key.revoke"),
    EXCEPTION_CLOSE("exception.close"),
    JOIN_TOKEN_CREATE("join_token.create"),
    JOIN_TOKEN_REVOKE("join_token.revoke"),
    NODE_ADD("node.add"),
    NODE_JOIN("node.join"),
    NODE_DRAIN("node.drain"),
    SET_SHARDS("cluster.set_shards"),
    FINALIZE("cluster.finalize"),
    SET_REGIONS("cluster.set_regions"),
    DRAIN_ZONE("cluster.drain_zone"),
    ARCHIVE_SET("archive.set"),
    ARCHIVE_TURN_OFF("archive.turn_off"),
    BACKUP_TAKE("backup.take"),
    ADVANCE_TIME("cluster.advance_time"),
    END_RESENDING("cluster.end_resending");

    private final String action;

    Logged(String action) {
        this.action = action;
    }

    public String action() {
        if (this == NO) throw new IllegalStateException("the route is declared as one that is not logged");
        return action;
    }
}
