package org.payledger.tools.cli;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.payledger.server.objects.Location;
import org.payledger.storage.files.Disk;
import picocli.CommandLine.TypeConversionException;

/** Reads every path on the command line, so that none that means another place makes a local folder of that name. */
public final class LocalPaths {
    /** A URL, or a host's or a storage service's name and a colon, as scp and rclone take them. */
    private static final Pattern REMOTE = Pattern.compile("[\\w.+@-]+:(/.*)?|([\\w.-]+@)?[A-Za-z][A-Za-z0-9.]*:.*",
            Pattern.DOTALL);

    private LocalPaths() {}

    /** For the options that also take a bucket. A directory is named from the root, since the nodes may be given it. */
    public static Location parseLocation(String text) {
        try {
            if (Location.isBucket(text)) return new Location(text);
            if (REMOTE.matcher(text.strip()).matches()) {
                throw new TypeConversionException(
                        "'" + text + "' names another machine or a service. Give a path on this"
                                + " machine, or s3://bucket/prefix. For a local path of that name, start it with ./");
            }
            return Location.of(Disk.locate(parse(text)));
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    public static Path parse(String text) {
        if (REMOTE.matcher(text.strip()).matches()) {
            throw new TypeConversionException("'" + text + "' names another machine or a service, and only local paths"
                    + " are supported. For a local one of that name, start it with ./");
        }
        if (text.isEmpty()) throw new TypeConversionException("the path is empty");
        if (text.equals("~") || text.startsWith("~/"))
            throw new TypeConversionException("the shell did not expand the ~ in '" + text + "': give the whole path");
        return requireRoute(Path.of(text));
    }

    /** A directory that is checked as {@code missing/../used} looks absent, and is not once its parents have been made. */
    private static Path requireRoute(Path path) {
        try {
            Disk.locate(path);
            return path;
        } catch (UncheckedIOException e) {
            throw new TypeConversionException("'" + path + "' leads nowhere: " + e.getMessage());
        }
    }
}
