package org.payledger.consensus.engine;

/** An entry on its way into the log. */
public interface Proposal {
    byte[] bytes();

    /** Says that the entry will not be applied with this proposal beside it. It may still be committed. */
    void abandon();
}
