package reach.client;

import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import reach.base.Reason;
import reach.base.Refusal;

/// Puts the failure to read a user's file into words.
public final class FileErrors {
  private FileErrors() {}

  public static Refusal cannotRead(String file, IOException failure) {
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file";
          case AccessDeniedException _ -> "permission denied";
          case CharacterCodingException _ -> "it is not UTF-8 text";
          case EOFException _ -> "it is cut short";
          default -> failure.getMessage();
        };
    return new Refusal(Reason.MALFORMED, "cannot read %s: %s".formatted(file, cause));
  }
}
