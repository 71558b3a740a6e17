package org.payledger.tools.bench;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * User and system time used so far, by all threads.
 *
 * @param servers empty unless every node is alive on this machine
 */
record CpuTime(Optional<Duration> servers, Optional<Duration> generator) {
    static final CpuTime UNKNOWN = new CpuTime(Optional.empty(), Optional.empty());

    static CpuTime of(List<ProcessHandle> servers) {
        return new CpuTime(
                servers.stream().map(CpuTime::used).reduce((sum, next) -> sum.flatMap(time -> next.map(time::plus)))
                        .flatMap(sum -> sum),
                used(ProcessHandle.current()));
    }

    private static Optional<Duration> used(ProcessHandle process) {
        return process.isAlive() ? process.info().totalCpuDuration() : Optional.empty();
    }
}
