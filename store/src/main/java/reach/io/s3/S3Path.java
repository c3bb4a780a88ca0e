package reach.io.s3;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A key as a path. Its names are the parts between the slashes, and `.` and `..` mean nothing.
record S3Path(BucketFileSystem bucket, boolean isAbsolute, List<String> names) implements Path {
  String key() {
    return String.join("/", names);
  }

  @Override
  public String toString() {
    return isAbsolute
        ? S3Files.SCHEME + bucket.listing.bucket() + (names.isEmpty() ? "" : "/") + key()
        : key();
  }

  /// Each address that a user names has a listing of its own, which must not make it another path.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof S3Path path && compareTo(path) == 0;
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public FileSystem getFileSystem() {
    return bucket;
  }

  @Override
  public @Nullable Path getRoot() {
    return isAbsolute ? bucket.root() : null;
  }

  @Override
  public @Nullable Path getFileName() {
    return names.isEmpty() ? null : getName(names.size() - 1);
  }

  @Override
  public @Nullable Path getParent() {
    return names.size() < (isAbsolute ? 1 : 2)
        ? null
        : new S3Path(bucket, isAbsolute, names.subList(0, names.size() - 1));
  }

  @Override
  public int getNameCount() {
    return names.size();
  }

  @Override
  public Path getName(int index) {
    return subpath(index, index + 1);
  }

  @Override
  public Path subpath(int from, int to) {
    return new S3Path(bucket, false, names.subList(from, to));
  }

  @Override
  public boolean startsWith(Path other) {
    return other instanceof S3Path && (this + "/").startsWith(other + "/");
  }

  @Override
  public boolean endsWith(Path other) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Path resolve(Path other) {
    return other.isAbsolute()
        ? other
        : new S3Path(
            bucket,
            isAbsolute,
            Stream.concat(names.stream(), ((S3Path) other).names.stream()).toList());
  }

  @Override
  public Path relativize(Path below) {
    if (!below.startsWith(this)) {
      throw new IllegalArgumentException(below + " is not below " + this);
    }
    return below.subpath(names.size(), below.getNameCount());
  }

  @Override
  public Path normalize() {
    return this;
  }

  @Override
  public Path toAbsolutePath() {
    return bucket.root().resolve(this);
  }

  @Override
  public Path toRealPath(LinkOption... options) {
    return toAbsolutePath();
  }

  @Override
  public int compareTo(Path other) {
    return toString().compareTo(other.toString());
  }

  @Override
  public URI toUri() {
    throw new UnsupportedOperationException();
  }

  @Override
  public WatchKey register(
      WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
    throw new UnsupportedOperationException();
  }
}
