package org.payledger.tools.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.clients.Shell.run;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.tools.everyday.Programs;

/** Runs the checks that the clients have in their own languages. */
@Timeout(600)
class ClientSourcesTest {
    @Test
    void theTypeScriptClientPassesItsLinterTypeCheckerAndTests(@TempDir Path dir)
            throws IOException, InterruptedException {
        Path source = Language.copySource("typescript", dir);
        Shell.installPackages(source);
        run(source, "npm", "run", "lint");
        assertThat(run(source, "npm", "test")).containsPattern("pass [1-9]");
    }

    @Test
    void thePythonClientPassesItsLinterTypeCheckerAndTests(@TempDir Path dir) throws IOException, InterruptedException {
        String python = Programs.findPython("flake8", "mypy").toString();
        Path source = Language.copySource("python", dir);
        run(source, python, "-m", "flake8");
        run(source, python, "-m", "mypy");
        assertThat(run(source, python, "-m", "unittest")).containsPattern("Ran [1-9]");
    }
}
