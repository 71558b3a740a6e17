package org.payledger.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Both ends of mutual TLS 1.3. The end that connects also checks that the certificate names the host it asked for. */
public record Tls(SslContext accepting, SslContext connecting) {
    private static final String PROTOCOL = "TLSv1.3";

    /** Reads PEM files: the authorities to trust, this node's certificate chain, and its PKCS #8 key. */
    public static Tls load(Path authority, Path certificate, Path key) throws SSLException {
        return new Tls(
                SslContextBuilder.forServer(certificate.toFile(), key.toFile()).trustManager(authority.toFile())
                        .clientAuth(ClientAuth.REQUIRE).protocols(PROTOCOL).build(),
                SslContextBuilder.forClient().keyManager(certificate.toFile(), key.toFile())
                        .trustManager(authority.toFile()).endpointIdentificationAlgorithm("HTTPS").protocols(PROTOCOL)
                        .build());
    }
}
