package reach.io.s3;

import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// One bucket, which can only be read.
final class BucketFileSystem extends FileSystem {
  /// Small objects take a round trip each, so the next few are fetched while one is read.
  private static final int OBJECTS_AHEAD = 16;

  final BucketListing listing;
  private final BlockCache blocks;

  BucketFileSystem(BucketListing listing, BlockCache blocks) {
    this.listing = listing;
    this.blocks = blocks;
  }

  S3Path root() {
    return new S3Path(this, true, List.of());
  }

  SeekableByteChannel open(String key) throws IOException {
    S3Entry object = listing.find(key);
    blocks.prefetch(object, 0, 1);
    long ahead = object.size();
    for (S3Entry next : listing.objectsAfter(key, OBJECTS_AHEAD)) {
      if (ahead < BlockCache.AHEAD_BYTES) {
        blocks.prefetch(next, 0, 1);
      }
      ahead += next.size();
    }
    return new ObjectChannel(object, blocks);
  }

  /// Always a relative one.
  @Override
  public Path getPath(String first, String... more) {
    String text = Stream.concat(Stream.of(first), Stream.of(more)).collect(Collectors.joining("/"));
    return new S3Path(this, false, text.isEmpty() ? List.of() : List.of(text.split("/", -1)));
  }

  @Override
  public FileSystemProvider provider() {
    return BucketProvider.INSTANCE;
  }

  @Override
  public Iterable<Path> getRootDirectories() {
    return List.of(root());
  }

  @Override
  public String getSeparator() {
    return "/";
  }

  @Override
  public boolean isReadOnly() {
    return true;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() {}

  @Override
  public Iterable<FileStore> getFileStores() {
    return List.of();
  }

  @Override
  public Set<String> supportedFileAttributeViews() {
    return Set.of("basic");
  }

  @Override
  public PathMatcher getPathMatcher(String pattern) {
    throw new UnsupportedOperationException();
  }

  @Override
  public UserPrincipalLookupService getUserPrincipalLookupService() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchService newWatchService() {
    throw new UnsupportedOperationException();
  }
}
