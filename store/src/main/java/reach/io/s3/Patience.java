package reach.io.s3;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import reach.base.Deadline;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.HttpStatusFamily;
import software.amazon.awssdk.services.s3.model.S3Exception;

/// Repeats a load's requests until S3 has answered each whole, or its time is up.
///
/// If no other request got an answer in that time either, S3 is away. All later requests then fail
/// at once, so that the load waits only once.
final class Patience {
  private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(250);

  private final Duration limit;
  private final AtomicLong answers = new AtomicLong();
  private volatile @Nullable Exception outage;

  Patience(Duration limit) {
    this.limit = limit;
  }

  /// @param request throws a [FileSystemException] for what no repeat would mend
  <T> T ask(IOSupplier<T> request) throws IOException {
    Deadline deadline = Deadline.after(limit);
    long answersBefore = answers.get();
    for (boolean first = true; ; first = false) {
      Exception known = outage;
      if (known != null) {
        throw S3Errors.of(known);
      }
      try {
        T answer = request.get();
        answers.incrementAndGet();
        return answer;
      } catch (FileSystemException explained) {
        throw explained;
      } catch (IOException | RuntimeException failure) {
        if (isFinal(failure) || Thread.currentThread().isInterrupted()) {
          throw S3Errors.of(failure);
        }
        if (!first && deadline.passed()) {
          if (answers.get() == answersBefore) {
            outage = failure;
          }
          throw S3Errors.of(failure);
        }
        LockSupport.parkNanos(first ? 0 : REST_AFTER_FAILURE.toNanos());
      }
    }
  }

  /// Only a refusal is, of ours or of S3. The library reports a cut reply with many kinds of
  /// exception besides [SdkException]. It takes S3's time from a refusal for a wrong clock, so the
  /// next request has the right one.
  static boolean isFinal(Exception failure) {
    if (S3Errors.badCertificate(failure) != null) {
      return true;
    }
    return failure instanceof S3Exception answer
        && !answer.isClockSkewException()
        && HttpStatusFamily.of(answer.statusCode())
            .isOneOf(HttpStatusFamily.REDIRECTION, HttpStatusFamily.CLIENT_ERROR)
        && answer.statusCode() != HttpStatusCode.REQUEST_TIMEOUT
        && !answer.isThrottlingException();
  }
}
