package org.payledger.tools.clients;

import static org.payledger.tools.clients.Shell.run;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.payledger.tools.everyday.Programs;

/** The languages that have a client. */
enum Language {
    JAVA {
        @Override
        List<String> install(Path dir) {
            return List.of(System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1", "-cp",
                    System.getProperty("java.class.path"), JavaDriver.class.getName());
        }
    },
    TYPESCRIPT {
        @Override
        List<String> install(Path dir) throws IOException, InterruptedException {
            String npm = Programs.find("npm").toString();
            Path source = copySource("typescript", dir);
            Shell.installPackages(source);
            Path archive = source.resolve(run(source, npm, "pack", "--silent").strip());
            Path program = Files.createDirectory(dir.resolve("program"));
            Files.writeString(program.resolve("package.json"), "{\"type\":\"module\"}");
            Files.copy(source.resolve("test/driver.ts"), program.resolve("driver.ts"));
            run(program, npm, "install", "--offline", "--no-audit", archive.toString());
            run(program, source + "/node_modules/.bin/tsc", "--strict", "--module", "nodenext", "--typeRoots",
                    source + "/node_modules/@types", "driver.ts");
            return List.of("node", program + "/driver.js");
        }
    },
    PYTHON {
        @Override
        List<String> install(Path dir) throws IOException, InterruptedException {
            String python = Programs.findPython("pip", "setuptools", "wheel", "mypy").toString();
            String installed = dir + "/environment/bin/python";
            Path source = copySource("python", dir);
            run(dir, python, "-m", "pip", "wheel", "--no-index", "--no-build-isolation", source.toString());
            run(dir, python, "-m", "venv", "--without-pip", "environment");
            run(dir, python, "-m", "pip", "--python", installed, "install", "--no-index", "--find-links", ".",
                    "payledger");
            Files.copy(source.resolve("tests/driver.py"), dir.resolve("driver.py"));
            run(dir, python, "-m", "mypy", "--strict", "--python-executable", installed, "driver.py");
            return List.of(installed, "-W", "error", dir + "/driver.py");
        }
    };

    /**
     * Builds the client's package in an empty directory, installs it there as a user would, and checks its driver's types against
     * it. Returns the command that runs the driver.
     */
    abstract List<String> install(Path dir) throws IOException, InterruptedException;

    /** Copies the clients out of the checkout, without what earlier builds have left there, and returns one's directory. */
    static Path copySource(String client, Path dir) throws IOException {
        Path from = Path.of("../clients");
        Path to = dir.resolve("source");
        Files.walkFileTree(from, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) throws IOException {
                if (folder.getFileName().toString().matches("node_modules|dist|build|target|.*cache.*|.*egg-info"))
                    return FileVisitResult.SKIP_SUBTREE;
                Files.createDirectories(to.resolve(from.relativize(folder)));
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                Files.copy(file, to.resolve(from.relativize(file)));
                return FileVisitResult.CONTINUE;
            }
        });
        return to.resolve(client);
    }
}
