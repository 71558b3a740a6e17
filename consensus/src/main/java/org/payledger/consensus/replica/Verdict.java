package org.payledger.consensus.replica;

/**
 * A leader's answer to a replica that asks to join.
 *
 * @param rebuild whether the group has committed a configuration without the asker's node and wants the node back, so
 *        that the asker may discard what it has
 */
record Verdict(boolean rebuild) {
    static final Verdict WAIT = new Verdict(false);
    static final Verdict REBUILD = new Verdict(true);
}
