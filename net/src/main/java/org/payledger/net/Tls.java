package org.payledger.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/** Both ends of mutual TLS 1.3. The end that connects also checks that the certificate names the host it asked for. */
public record Tls(SslContext accepting, SslContext connecting) {
    private static final String PROTOCOL = "TLSv1.3";

    /** Reads PEM files: the authorities to trust, this node's certificate chain, and its PKCS #8 key. */
    public static Tls load(Path authority, Path certificate, Path key) throws IOException {
        PrivateKey secret = PemKeys.readKey(key);
        X509Certificate[] chain = PemKeys.readChain(certificate);
        X509Certificate[] trusted = PemKeys.readChain(authority);
        return new Tls(accepting(secret, chain, List.of(trusted), ClientAuth.REQUIRE, PROTOCOL),
                SslContextBuilder.forClient().keyManager(secret, chain).trustManager(trusted)
                        .endpointIdentificationAlgorithm("HTTPS").protocols(PROTOCOL).build());
    }

    /** The end that accepts callers who have no certificates. */
    public static SslContext forCallers(Path certificate, Path key) throws IOException {
        return accepting(PemKeys.readKey(key), PemKeys.readChain(certificate), List.of(), ClientAuth.NONE, PROTOCOL,
                "TLSv1.2");
    }

    /** Netty's builder for this end would start Bouncy Castle. */
    private static SslContext accepting(PrivateKey secret, X509Certificate[] chain, List<X509Certificate> trusted,
            ClientAuth callers, String... protocols) throws IOException {
        try {
            char[] password = {};
            KeyStore own = emptyStore();
            own.setKeyEntry("own", secret, password, chain);
            var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(own, password);
            KeyStore authorities = emptyStore();
            for (X509Certificate each : trusted)
                authorities.setCertificateEntry(Integer.toString(authorities.size()), each);
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return new JdkSslContext(context, /* isClient= */ false, null, IdentityCipherSuiteFilter.INSTANCE,
                    ApplicationProtocolConfig.DISABLED, callers,
                    protocols, /* startTls= */ false);
        } catch (GeneralSecurityException e) {
            throw new SSLException(e.getMessage(), e);
        }
    }

    private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        return store;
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
