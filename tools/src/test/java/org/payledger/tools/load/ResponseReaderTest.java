package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseReaderTest {
    private static final String ANSWERS = """
            HTTP/1.1 201 Created\r
            content-LENGTH: 3\r
            Idempotent-Replayed: true\r
            \r
            a
            bHTTP/1.1 200 OK\r
            Transfer-Encoding: chunked\r
            \r
            2;note\r
            cd\r
            0000000A\r
            0123456789\r
            0\r
            Trailer: x\r
            \r
            HTTP/1.1 503 Unavailable\r
            Connection: close\r
            Content-Length: 0\r
            \r
            """;

    private static List<String> read(String text, int piece) throws ProtocolException {
        byte[] bytes = text.getBytes(US_ASCII);
        var reader = new ResponseReader();
        List<String> answers = new ArrayList<>();
        for (int at = 0; at < bytes.length; at += piece) {
            reader.read(Arrays.copyOfRange(bytes, at, at + piece), Math.min(piece, bytes.length - at),
                    (status, replayed, keepAlive, body) -> answers
                            .add(status + " " + replayed + " " + keepAlive + " " + new String(body, US_ASCII)));
        }
        return answers;
    }

    @Test
    void findsTheSameAnswersHoweverTheyAreCut() throws ProtocolException {
        for (int piece = 1; piece <= ANSWERS.length(); piece++) {
            assertThat(read(ANSWERS, piece)).containsExactly("201 true true a\nb", "200 false true cd0123456789",
                    "503 false false ");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SSH-2.0\r\n", "HTTP/1.1 OK\r\n",
            "HTTP/1.1 200 OK\r\nContent-Length: 99999999999999999999\r\n"})
    void refusesWhatIsNoAnswer(String text) {
        assertThatThrownBy(() -> read(text, 100)).isInstanceOf(ProtocolException.class);
    }
}
