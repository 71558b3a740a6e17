package org.payledger.tools.everyday;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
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
            return TestCluster.start(Files.createTempDirectory("payledger-everyday"), 1, 3);
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
