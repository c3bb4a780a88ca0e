package reach.io.s3;

import java.nio.file.FileSystemException;
import java.security.cert.CertificateException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Exception;

/// Puts a failed request to S3 into words.
final class S3Errors {
  private S3Errors() {}

  static FileSystemException of(Exception failure) {
    if (failure instanceof S3Exception answer) {
      String message = answer.awsErrorDetails().errorMessage();
      return because(
          "S3 answered "
              + answer.statusCode()
              + (message == null ? "" : ": " + message.replaceFirst("\\.$", "")));
    }
    CertificateException untrusted = badCertificate(failure);
    if (untrusted != null) {
      return because(
          "S3's certificate is not trusted (%s); if it is from your own authority, name that one's file in AWS_CA_BUNDLE"
              .formatted(
                  String.valueOf(untrusted.getMessage()).replaceFirst("^.*Exception: ", "")));
    }
    return because("no whole answer from S3: " + failure.getMessage());
  }

  static @Nullable CertificateException badCertificate(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CertificateException found) {
        return found;
      }
    }
    return null;
  }

  static FileSystemException because(String reason) {
    return new FileSystemException(null, null, reason);
  }
}
