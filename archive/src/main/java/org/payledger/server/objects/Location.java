package org.payledger.server.objects;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where objects are kept: {@code s3://bucket/prefix}, or a directory. It never ends with a slash, unless it is the root. */
public record Location(String text) {
    private static final String SCHEME = "s3://";
    private static final Pattern S3 = Pattern
            .compile(SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/(?!\\.\\.?(?:/|$))[\\w!.*'()=@+-]+)*)");
    private static final int MAX_LENGTH = 512;

    public Location {
        text = text.replaceFirst("(?<=[^/:])/+$", "");
        if (text.isEmpty() || text.length() > MAX_LENGTH || text.chars().anyMatch(Character::isISOControl))
            throw new IllegalArgumentException("a location has 1 to " + MAX_LENGTH + " printable characters");
        if (isBucket(text) && !S3.matcher(text).matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' is not s3://bucket/prefix, with a bucket's name in lower case"
                            + " and a prefix of letters, digits and - _ . /");
        }
    }

    public static Location of(Path directory) {
        return new Location(directory.toString());
    }

    public static boolean isBucket(String text) {
        return text.startsWith(SCHEME);
    }

    /** Null for a bucket. */
    public @Nullable Path directory() {
        return isBucket(text) ? null : Path.of(text);
    }

    /** The same place, if a relative directory starts at another. */
    public Location from(Path base) {
        return isBucket(text) ? this : of(base.resolve(text).normalize());
    }

    /** The last part of its name. */
    public String name() {
        return text.substring(text.lastIndexOf('/') + 1);
    }

    /** The place that holds this one. Null for a bucket's top, and for a directory that names no parent. */
    public @Nullable Location parent() {
        int slash = text.lastIndexOf('/');
        return slash < (isBucket(text) ? SCHEME.length() : 0)
                ? null
                : new Location(text.substring(0, Math.max(1, slash)));
    }

    /** It does not block. A bucket is reached as the {@code AWS_*} variables say. */
    public ObjectStore open() {
        Matcher bucket = S3.matcher(text);
        if (!bucket.matches()) return openDirectory(false);
        String prefix = bucket.group(2).isEmpty() ? "" : bucket.group(2).substring(1) + "/";
        return new GuardedStore(new S3Store(bucket.group(1), prefix, S3Store::byEnvironment),
                GuardedStore.Limits.BUCKET);
    }

    /** The same, for a command that writes where the nodes must go on writing. */
    public ObjectStore openAsGuest() {
        return isBucket(text) ? open() : openDirectory(true);
    }

    private ObjectStore openDirectory(boolean isGuest) {
        return new GuardedStore(new DirectoryStore(Path.of(text), isGuest), GuardedStore.Limits.DIRECTORY);
    }

    @Override
    public String toString() {
        return text;
    }
}
