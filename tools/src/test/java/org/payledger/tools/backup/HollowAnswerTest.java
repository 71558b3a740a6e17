package org.payledger.tools.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.payledger.server.objects.S3Store;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** A gateway before a bucket may answer 200 though it has done nothing. */
class HollowAnswerTest {
    @Test
    void anEmptySuccessIsNeitherAnEmptyFolderNorAStoredObject() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/",
                exchange -> {
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
        server.start();
        try (var store = new S3Store("bucket", "",
                client -> client.endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                        .forcePathStyle(true).region(Region.US_EAST_1).credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test"))))) {
            assertThatThrownBy(() -> store.list("")).isInstanceOf(IOException.class)
                    .hasMessageContaining("no IsTruncated");
            assertThatThrownBy(() -> store.create("one", new byte[1])).isInstanceOf(IOException.class)
                    .hasMessageContaining("no ETag");
        } finally {
            server.stop(0);
        }
    }
}
