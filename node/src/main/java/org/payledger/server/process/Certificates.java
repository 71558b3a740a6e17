package org.payledger.server.process;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import org.jspecify.annotations.Nullable;
import org.payledger.net.PemKeys;
import org.payledger.net.Tls;
import org.payledger.server.config.NodeConfig;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;

/** A node's TLS, towards its peers and its clients. Both are null for plain text. */
record Certificates(@Nullable Tls peers, @Nullable SslContext clients, CertificateExpiry expiry) {
    static Certificates load(NodeDirectory directory, NodeConfig config) throws IOException {
        NodeConfig.TlsFiles files = config.tls();
        if (files == null) return new Certificates(null, null, CertificateExpiry.NEVER);
        Path certificate = directory.root().resolve(files.certificate());
        Path key = directory.root().resolve(files.key());
        Path authority = directory.root().resolve(files.authority());
        // Netty says of a file that it cannot read only that it holds no valid certificate or key.
        Disk.read(authority);
        PemKeys.requirePair(key, Disk.read(key), certificate, Disk.read(certificate));
        try {
            return new Certificates(Tls.load(authority, certificate, key),
                    Tls.forCallers(certificate, key),
                    CertificateExpiry.of(authority, certificate));
        } catch (IllegalArgumentException | CertificateException e) {
            throw new IOException("tls needs PEM certificates and an unencrypted key: " + e.getMessage(), e);
        }
    }
}
