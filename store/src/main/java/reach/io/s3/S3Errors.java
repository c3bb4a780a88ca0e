package reach.io.s3;

import java.nio.file.FileSystemException;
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
    return because("no whole answer from S3: " + failure.getMessage());
  }

  static FileSystemException because(String reason) {
    return new FileSystemException(null, null, reason);
  }
}
