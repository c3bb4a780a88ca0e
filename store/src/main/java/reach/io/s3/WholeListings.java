package reach.io.s3;

import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.utils.StringUtils;

/// Fails a page of a listing that neither says it is the last nor leads to the next. The JDK takes
/// a reply that is cut in its headers for one with no body, and the library takes that for an empty
/// last page.
final class WholeListings implements ExecutionInterceptor {
  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling reply, ExecutionAttributes attributes) {
    if (reply.response() instanceof ListObjectsV2Response page
        && !Boolean.FALSE.equals(page.isTruncated())
        && StringUtils.isEmpty(page.nextContinuationToken())) {
      throw RetryableException.create("a listing was cut short");
    }
  }
}
