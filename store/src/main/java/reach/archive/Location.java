package reach.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static reach.base.Checks.require;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reach.io.s3.S3Access;

/// Where backups are kept.
///
/// @param place a folder's absolute path, or `s3://bucket/prefix`
public record Location(String place, @Nullable S3Access s3) {
  private static final Pattern BUCKET = Pattern.compile("s3://([\\w.-]+)(?:/+(.*?))?/*");

  public Location {
    if (BUCKET.matcher(place).matches()) {
      require(s3 != null, "a place in S3 needs an access key's ID and its secret");
    } else {
      require(
          place.matches("/[^\\x00]*") && Path.of(place).normalize().getParent() != null,
          "a place is s3://bucket/prefix or the absolute path of a folder, not " + place);
    }
  }

  public boolean namesFolder() {
    return !BUCKET.matcher(place).matches();
  }

  /// One spelling for a place that may be given in several, such as with a slash at the end.
  public static String canonical(String place) {
    return place.matches("/[^\\x00]*")
        ? Path.of(place).normalize().toString()
        : place.replaceFirst("/+$", "");
  }

  public Archive open() {
    Matcher bucket = BUCKET.matcher(place);
    if (!bucket.matches()) {
      return new Archive(place, new FolderPlace(Path.of(place).normalize()));
    }
    String prefix = requireNonNullElse(bucket.group(2), "");
    return new Archive(
        place,
        new S3Place(bucket.group(1), prefix.isEmpty() ? "" : prefix + "/", requireNonNull(s3)));
  }
}
