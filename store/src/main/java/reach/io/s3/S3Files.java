package reach.io.s3;

import static java.util.Objects.requireNonNullElse;
import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Opens addresses in S3 as paths that [java.nio.file.Files] can list and read.
public final class S3Files implements AutoCloseable {
  static final String SCHEME = "s3://";
  private static final Pattern ADDRESS = Pattern.compile("(?s)s3://([\\w.-]+)(?:/(.*?))?/*");

  private final RangeFetcher fetcher;
  private final BlockCache blocks;

  /// @param patience how long to keep trying a read that gets no further
  public S3Files(S3Access access, Duration patience) {
    // The JDK would keep five connections open, and shake hands anew for most requests.
    System.getProperties().putIfAbsent("http.maxConnections", "" + BlockCache.REQUESTS_AT_ONCE);
    fetcher = new RangeFetcher(S3Clients.open(access, /* attempts= */ 1), new Patience(patience));
    blocks = new BlockCache(fetcher);
  }

  public static boolean isAddress(String text) {
    return text.startsWith(SCHEME);
  }

  /// The object with this address, or else the folder of all that are under it now. So
  /// `s3://bucket/day=1` has `day=1/a.csv`, but not `day=10/a.csv`.
  public Path open(String address) throws IOException {
    Matcher parts = ADDRESS.matcher(address);
    require(parts.matches(), "an address in S3 looks like s3://bucket/prefix, not " + address);
    String key = requireNonNullElse(parts.group(2), "");
    var listing = new BucketListing(fetcher, parts.group(1));
    listing.discover(key, /* mayBeObject= */ !key.isEmpty() && !address.endsWith("/"));
    return new BucketFileSystem(listing, blocks).root().resolve(key);
  }

  @Override
  public void close() {
    blocks.close();
    fetcher.client().close();
  }
}
