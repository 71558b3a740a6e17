package org.payledger.server.objects;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.NamedOutputStream;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.InvalidObjectStateException;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectStorageClass;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** Objects under a prefix of a bucket. No request carries more than one part of a file, so each has a short time limit. */
public final class S3Store implements ObjectStore {
    private interface Request<T> {
        T send(S3Client client) throws IOException;
    }

    private static final int PART_BYTES = 8 << 20;
    private static final int MAX_PARTS = 10_000;
    private static final Duration CONNECTING = Duration.ofSeconds(3);
    private static final Duration SILENCE = Duration.ofSeconds(10);
    private static final Duration ATTEMPT = Duration.ofSeconds(60);
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    /** A timeout, a conflict of two conditional writes, throttling, and the server's passing failures. */
    private static final Set<Integer> TRY_AGAIN = Set.of(408, 409, 429, 500, 502, 503, 504);
    private static final Set<ObjectStorageClass> COLD = Set.of(ObjectStorageClass.GLACIER,
            ObjectStorageClass.DEEP_ARCHIVE);
    private static final List<String> TRIAL = List.of("1", "2", "3", "4", "5", "6", "7", "8");

    private final String bucket;
    private final String prefix;
    private final Consumer<S3ClientBuilder> settings;
    private @Nullable S3Client client;

    /**
     * @param prefix empty, or ends with a slash
     * @param settings is called at the first request, since starting the SDK takes seconds
     */
    public S3Store(String bucket, String prefix, Consumer<S3ClientBuilder> settings) {
        this.bucket = bucket;
        this.prefix = prefix;
        this.settings = settings;
    }

    /** The SDK reads the environment itself. Servers other than Amazon's seldom have a host name for each bucket. */
    static void byEnvironment(S3ClientBuilder builder) {
        builder.forcePathStyle(
                System.getenv("AWS_ENDPOINT_URL") != null || System.getenv("AWS_ENDPOINT_URL_S3") != null);
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        return send(name, s3 -> {
            try {
                put(s3, name, bytes, "*");
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) throw e;
                return false;
            }
        });
    }

    @Override
    public void upload(String name, Path file) throws IOException {
        long size = Files.size(file);
        send(name, s3 -> {
            if (size <= PART_BYTES) put(s3, name, Files.readAllBytes(file), null);
            else
                putInParts(s3, prefix + name, file,
                        Math.toIntExact(Math.max(PART_BYTES, Math.ceilDiv(size, MAX_PARTS))));
            return true;
        });
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        return send(name, s3 -> {
            ResponseBytes<GetObjectResponse> part = get(s3, name, from, mostBytes);
            return part == null ? new byte[0] : part.asByteArrayUnsafe();
        });
    }

    @Override
    public void download(String name, Path file) throws IOException {
        try (OutputStream out = new NamedOutputStream(file)) {
            for (long at = 0;; at += PART_BYTES) {
                long from = at;
                byte[] bytes = send(name, s3 -> {
                    ResponseBytes<GetObjectResponse> part = get(s3, name, from, PART_BYTES);
                    return part == null ? new byte[0] : part.asByteArrayUnsafe();
                });
                Progress.report();
                out.write(bytes);
                if (bytes.length < PART_BYTES) return;
            }
        }
    }

    @Override
    public List<Listed> list(String folder, String after, String before) throws IOException {
        String start = prefix + folder;
        Predicate<Listed> isBeyond = each -> !before.isEmpty() && each.name().compareTo(before) >= 0;
        return send(folder, s3 -> {
            List<Listed> listed = new ArrayList<>();
            String last = start + after;
            for (ListObjectsV2Response page : s3.listObjectsV2Paginator(list -> list.bucket(bucket).prefix(start)
                    .delimiter("/").startAfter(after.isEmpty() ? null : start + after))) {
                requireInAnswer(page.isTruncated(), "IsTruncated");
                Progress.report();
                for (S3Object each : page.contents()) {
                    boolean isRange = !after.isEmpty() || !before.isEmpty();
                    if (isRange && each.key().compareTo(last) < 0) throw unordered();
                    last = each.key();
                }
                page.commonPrefixes()
                        .forEach(each -> listed.add(new Listed(each.prefix().substring(start.length()), 0, 0)));
                page.contents().forEach(each -> listed.add(new Listed(each.key().substring(start.length()), each.size(),
                        each.lastModified().toEpochMilli(),
                        each.storageClass() != null && COLD.contains(each.storageClass()))));
                if (listed.removeIf(isBeyond)) break;
            }
            // Some consoles mark a folder with an empty object of the folder's own name.
            listed.removeIf(each -> each.name().isEmpty());
            listed.sort(Comparator.comparing(Listed::name));
            return listed;
        });
    }

    @Override
    public void delete(String name) throws IOException {
        // A bucket has no folders but in the names of its objects.
        if (!name.endsWith("/")) send(name, s3 -> s3.deleteObject(delete -> delete.bucket(bucket).key(prefix + name)));
    }

    /** The objects stay, so that a later trial takes four requests. A random order passes once in 5,040 times. */
    @Override
    public void requireFit(String folder) throws IOException {
        List<String> held = list(folder).stream().map(Listed::name).toList();
        byte[] contents = {'\n'};
        for (String name : TRIAL) {
            if (!held.contains(name)) create(folder + name, contents);
        }
        if (create(folder + TRIAL.getFirst(), contents)) {
            throw new IOException("the server of " + describe("") + " ignores If-None-Match, so a late upload could"
                    + " replace a newer one. Use another server, or a directory");
        }
        for (int skipped : List.of(3, 6)) {
            List<String> rest = list(folder, TRIAL.get(skipped - 1)).stream().map(Listed::name).toList();
            if (!rest.equals(TRIAL.subList(skipped, TRIAL.size()))) throw unordered();
        }
    }

    private IOException unordered() {
        return new IOException("the server of " + describe("") + " does not list objects in the order of their names,"
                + " so the end of a log could be missed. Use another server or a directory, and copy there what is to"
                + " be restored");
    }

    @Override
    public String describe(String name) {
        return "s3://" + bucket + "/" + prefix + name;
    }

    @Override
    public synchronized void close() {
        if (client != null) client.close();
    }

    /** Not every server checks the SDK's own checksums, but all check this one. */
    private void put(S3Client s3, String name, byte[] bytes, @Nullable String ifNoneMatch) throws IOException {
        Progress.report();
        requireInAnswer(s3.putObject(put -> put.bucket(bucket).key(prefix + name).ifNoneMatch(ifNoneMatch)
                .contentMD5(Md5Utils.md5AsBase64(bytes)), body(bytes)).eTag(), "ETag");
    }

    /** The SDK takes any 200 for a success, even one that is empty or holds an error. */
    private static void requireInAnswer(@Nullable Object field, String name) {
        if (field == null) throw SdkClientException.create("the server's answer has no " + name);
    }

    private void putInParts(S3Client s3, String key, Path file, int partBytes) throws IOException {
        String id = s3.createMultipartUpload(begin -> begin.bucket(bucket).key(key)).uploadId();
        try (InputStream in = Files.newInputStream(file)) {
            List<CompletedPart> parts = new ArrayList<>();
            for (byte[] bytes = in.readNBytes(partBytes); bytes.length > 0; bytes = in.readNBytes(partBytes)) {
                Progress.report();
                int number = parts.size() + 1;
                String md5 = Md5Utils.md5AsBase64(bytes);
                String tag = s3.uploadPart(part -> part.bucket(bucket).key(key).uploadId(id).partNumber(number)
                        .contentMD5(md5), body(bytes)).eTag();
                parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            }
            Progress.report();
            s3.completeMultipartUpload(end -> end.bucket(bucket).key(key).uploadId(id)
                    .multipartUpload(all -> all.parts(parts)));
        } catch (IOException | SdkException e) {
            try {
                s3.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(id));
            } catch (SdkException again) {
                e.addSuppressed(again);
            }
            throw e;
        }
    }

    /** {@link RequestBody#fromBytes} would copy them. */
    private static RequestBody body(byte[] bytes) {
        return RequestBody.fromContentProvider(() -> new ByteArrayInputStream(bytes), bytes.length,
                "application/octet-stream");
    }

    /** Null if the object ends before the range begins. */
    private @Nullable ResponseBytes<GetObjectResponse> get(S3Client s3, String name, long from, int bytes)
            throws BadObject {
        try {
            return s3.getObjectAsBytes(
                    get -> get.bucket(bucket).key(prefix + name).range("bytes=" + from + "-" + (from + bytes - 1)));
        } catch (NoSuchKeyException _) {
            throw BadObject.missing(this, name);
        } catch (InvalidObjectStateException _) {
            throw BadObject.cold(this, name);
        } catch (S3Exception e) {
            if (e.statusCode() != RANGE_NOT_SATISFIABLE) throw e;
            return null;
        }
    }

    private <T> T send(String name, Request<T> request) throws IOException {
        try {
            return request.send(client());
        } catch (SdkException | UncheckedIOException e) {
            String message = describe(name) + ": " + e.getMessage();
            throw e instanceof S3Exception answer && TRY_AGAIN.contains(answer.statusCode())
                    ? new GuardedStore.Busy(message, e)
                    : new IOException(message, e);
        }
    }

    private synchronized S3Client client() {
        if (client == null) {
            client = S3Client.builder()
                    .httpClientBuilder(
                            UrlConnectionHttpClient.builder().connectionTimeout(CONNECTING).socketTimeout(SILENCE))
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .overrideConfiguration(all -> all.apiCallAttemptTimeout(ATTEMPT)).applyMutation(settings).build();
        }
        return client;
    }
}
