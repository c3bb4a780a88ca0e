package reach.io.s3;

import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.jspecify.annotations.Nullable;

/// One version of an object, or a folder.
///
/// @param etag names the version. A folder has none.
/// @param lastModifiedTime known only for an object that was listed
record S3Entry(
    String bucket, String key, long size, @Nullable String etag, FileTime lastModifiedTime)
    implements BasicFileAttributes {
  private static final FileTime UNKNOWN = FileTime.fromMillis(0);

  S3Entry(String bucket, String key, long size, @Nullable String etag) {
    this(bucket, key, size, etag, UNKNOWN);
  }

  @Override
  public boolean isRegularFile() {
    return etag != null;
  }

  @Override
  public boolean isDirectory() {
    return etag == null;
  }

  @Override
  public boolean isSymbolicLink() {
    return false;
  }

  @Override
  public boolean isOther() {
    return false;
  }

  @Override
  public Object fileKey() {
    return key;
  }

  @Override
  public FileTime lastAccessTime() {
    return UNKNOWN;
  }

  @Override
  public FileTime creationTime() {
    return UNKNOWN;
  }
}
