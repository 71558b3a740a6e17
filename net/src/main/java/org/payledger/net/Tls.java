package org.payledger.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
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

    /** Why peers that trust the same authorities would refuse this node, which they know by a name. It shakes hands with itself. */
    public Optional<String> refusalOf(String host) {
        var client = new EmbeddedChannel(connecting.newHandler(ByteBufAllocator.DEFAULT, host, 1));
        var server = new EmbeddedChannel(accepting.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (deliver(client, server))
                deliver(server, client);
            return Optional.empty();
        } catch (DecoderException e) {
            return Optional.of(String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static boolean deliver(EmbeddedChannel from, EmbeddedChannel to) {
        boolean any = !from.outboundMessages().isEmpty();
        for (Object bytes; (bytes = from.readOutbound()) != null;)
            to.writeInbound(bytes);
        return any;
    }
}
