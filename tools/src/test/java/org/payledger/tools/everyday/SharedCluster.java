package org.payledger.tools.everyday;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.TestCluster;

/** Gives tests one running node of three shards, which they share. Each test uses accounts of its own. */
final class SharedCluster implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == TestCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(SharedCluster.class,
                _ -> start());
    }

    private static TestCluster start() {
        try {
            Path dir = Files.createTempDirectory("payledger-everyday");
            try (var written = LocalCluster.create(dir, 1, 3, 0)) {
                // Healing has metrics only when it is configured. The node itself stands in, and lists no events.
                written.directory(0).editConfig(
                        json -> json.putObject("healing").put("url", written.urls().getFirst().toString()));
            }
            return TestCluster.start(dir);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
