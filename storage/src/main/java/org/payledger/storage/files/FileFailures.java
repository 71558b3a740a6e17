package org.payledger.storage.files;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Gives every failure of a file both its path and its cause. The JDK leaves the path out if a read or a write fails, and puts
 * the commonest causes only in the name of a class.
 */
public final class FileFailures {
    /** Something that is done to files. */
    @FunctionalInterface
    public interface Action {
        void run() throws IOException;
    }

    /** The JDK gives no error numbers. */
    private static final Pattern OF_DISK = Pattern
            .compile("No space left on device|Disk quota exceeded|Input/output error");

    private FileFailures() {}

    /** Whether it comes of a disk that is full or failing, which may pass, and not of how the files were set up. */
    public static boolean isOfDisk(Throwable failure) {
        return OF_DISK.matcher(String.valueOf(failure.getMessage())).find()
                || (failure.getCause() != null && isOfDisk(failure.getCause()));
    }

    /**
     * Runs an action whose failure would not name the file.
     *
     * @param operation continues "while", as does "writing it"
     */
    public static void naming(Path file, String operation, Action action) throws IOException {
        try {
            action.run();
        } catch (IOException e) {
            throw named(file, operation, e);
        }
    }

    /** The failure with its file's name and the operation. One of a kind that a caller may tell apart stays as it is. */
    public static IOException named(Path file, String operation, IOException failure) {
        return failure.getClass() == IOException.class || failure instanceof CharacterCodingException
                ? of(file, cause(failure) + ", while " + operation, failure)
                : failure;
    }

    /** The failure as one of this file, though it may be that of its draft. */
    public static IOException of(Path file, IOException failure) {
        return of(file, cause(failure), failure);
    }

    private static IOException of(Path file, String reason, IOException failure) {
        var named = new FileSystemException(file.toString(), null, reason);
        named.initCause(failure);
        return named;
    }

    /** One line for a user. */
    public static String describe(IOException failure) {
        if (failure instanceof FileSystemException e && e.getFile() != null)
            return e.getFile() + (e.getOtherFile() == null ? "" : " -> " + e.getOtherFile()) + ": " + cause(e);
        return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }

    private static String cause(IOException failure) {
        String words = switch (failure) {
            case NoSuchFileException _ -> "No such file or directory";
            case AccessDeniedException _ -> "Permission denied";
            case FileAlreadyExistsException _ -> "A file is in the way";
            case DirectoryNotEmptyException _ -> "Directory not empty";
            case NotDirectoryException _ -> "Not a directory";
            case CharacterCodingException _ -> "Not UTF-8 text";
            case FileSystemException e -> e.getReason();
            default -> failure.getMessage();
        };
        return Objects.requireNonNullElse(words, failure.getClass().getSimpleName());
    }
}
