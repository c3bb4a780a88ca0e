package reach.client;

import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.base.Reason;
import reach.base.Refusal;

/// Puts the failure to read a user's file into words.
public final class FileErrors {
  /// A path keeps only one of an address's two slashes.
  private static final Pattern ADDRESS = Pattern.compile("(\\w{2,}):/(?!/)");

  private FileErrors() {}

  /// A small file's bytes.
  public static byte[] read(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw cannotRead(file.toString(), e);
    }
  }

  public static Refusal cannotRead(String file, IOException failure) {
    Matcher address = ADDRESS.matcher(file);
    String cause =
        failure instanceof NoSuchFileException && address.lookingAt()
            ? "this command reads no %s:// addresses; copy it to a disk first"
                .formatted(address.group(1))
            : cause(failure);
    return new Refusal(Reason.MALFORMED, "cannot read %s: %s".formatted(file, cause));
  }

  private static @Nullable String cause(IOException failure) {
    // A parser may have blamed the file's contents for a failure to get them.
    for (Throwable inner = failure.getCause(); inner != null; inner = inner.getCause()) {
      if (inner instanceof FileSystemException access) {
        return cause(access);
      }
    }
    if (failure instanceof NoSuchFileException) {
      return "no such file";
    }
    if (failure instanceof AccessDeniedException) {
      return "permission denied";
    }
    if (failure instanceof CharacterCodingException) {
      return "it is not UTF-8 text";
    }
    return failure instanceof EOFException ? "it is cut short" : failure.getMessage();
  }
}
