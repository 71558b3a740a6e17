package org.payledger.tools.chaos.scenario;

import java.io.IOException;
import org.payledger.tools.chaos.fault.Directory;
import org.payledger.tools.chaos.fault.Testbed;

/** A node's data and its freshness marker at one instant, as a snapshot of a virtual machine holds them. */
record MachineImage(int node, Directory data, Directory freshnessMarker) {
    static MachineImage take(Testbed bed, int node, String name) throws IOException, InterruptedException {
        boolean running = bed.running(node);
        if (running) bed.freeze(node);
        var image = new MachineImage(node, bed.data(node).copyTo(bed.spare(name + "-data-" + node)),
                bed.freshnessMarker(node).copyTo(bed.spare(name + "-witness-" + node)));
        if (running) bed.setPaused(node, false);
        return image;
    }

    /** The node must be dead. */
    void restore(Testbed bed) throws IOException {
        bed.data(node).replaceWith(data);
        bed.freshnessMarker(node).replaceWith(freshnessMarker);
    }
}
