package org.payledger.server.host.log;

/**
 * A gateway's calls to one shard.
 *
 * @param id the same in every attempt to deliver these calls, and in no other frame
 */
public record Frame(long id, byte[] calls) {
    public int size() {
        return calls.length;
    }
}
