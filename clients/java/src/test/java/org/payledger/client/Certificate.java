package org.payledger.client;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** A certificate for {@code localhost}, which is its own authority. Making one starts a JVM, so the tests share it. */
record Certificate(Path pem, SSLContext context) {
    static final Certificate LOCALHOST = make();

    HttpsServer server() throws IOException {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        return server;
    }

    private static Certificate make() {
        try {
            char[] password = "password".toCharArray();
            Path pem = Files.createTempFile("payledger-ca", ".pem");
            pem.toFile().deleteOnExit();
            Path store = Path.of(pem + ".p12");
            new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool", "-genkeypair", "-alias", "node",
                    "-keyalg", "EC", "-dname", "CN=node", "-ext", "san=dns:localhost", "-keystore", store.toString(),
                    "-storepass", "password").start().waitFor();
            KeyStore keys = KeyStore.getInstance(store.toFile(), password);
            Files.delete(store);
            Files.writeString(pem, "-----BEGIN CERTIFICATE-----\n"
                    + Base64.getMimeEncoder().encodeToString(keys.getCertificate("node").getEncoded())
                    + "\n-----END CERTIFICATE-----\n");
            KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            managers.init(keys, password);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(managers.getKeyManagers(), null, null);
            return new Certificate(pem, context);
        } catch (IOException | GeneralSecurityException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
