package org.payledger.tools.cluster;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.payledger.server.config.NodeConfig;
import org.payledger.storage.files.Disk;

/** The files of the Secrets that {@link KubernetesCommand} writes, and that each pod has mounted in one directory. */
final class PodSecrets {
    /** The fields of {@code node.json} that all nodes share, apart from the tuning. */
    static final String SHARED = "secrets.json";
    static final String ACCESS = "cluster.json";
    static final String MAP = "map.json";
    /** The time after which the first records beside it found nothing. */
    static final String FOUNDING_EXPIRES = "founding-expires";
    /** These are the names that Kubernetes and cert-manager use. */
    static final NodeConfig.TlsFiles TLS = new NodeConfig.TlsFiles("ca.crt", "tls.crt", "tls.key");

    private PodSecrets() {}

    /** What {@code init} or {@code restore} left in a node's {@code data/}, with which it founds its shards. */
    static String firstDataOf(int node) {
        return "node-" + node + ".zip";
    }

    static byte[] pack(Path directory) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes); Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.skip(1).toList()) {
                boolean isDirectory = Files.isDirectory(path);
                zip.putNextEntry(new ZipEntry(directory.relativize(path) + (isDirectory ? "/" : "")));
                if (!isDirectory) Files.copy(path, zip);
            }
        }
        return bytes.toByteArray();
    }

    /** Makes a new directory, durably. */
    static void unpack(Path file, Path directory) throws IOException {
        Files.createDirectory(directory);
        try (var zip = new ZipInputStream(Files.newInputStream(file))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path path = directory.resolve(entry.getName()).normalize();
                if (!path.startsWith(directory)) throw new IOException(file + " names a file outside its directory");
                if (entry.isDirectory()) Files.createDirectory(path);
                else
                    Files.copy(zip, path);
            }
        }
        Disk.syncTree(directory);
    }
}
