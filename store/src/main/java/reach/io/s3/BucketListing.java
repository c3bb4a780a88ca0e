package reach.io.s3;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/// A bucket's keys as a tree of folders. A folder's key has no `/` at its end, and the root's is
/// empty. What has been seen once stays as it was seen.
final class BucketListing {
  /// The empty objects by which tools mark a folder.
  private static final Pattern FOLDER_MARK = Pattern.compile("(?s)(.*)(/|_\\$folder\\$)");

  private final RangeFetcher fetcher;
  private final String bucket;
  private final NavigableMap<String, S3Entry> entries = new TreeMap<>();

  /// By folder, the names that are known in it.
  private final Map<String, Set<String>> names = new HashMap<>();

  /// The folders whose names are all known.
  private final Set<String> listed = new HashSet<>();

  BucketListing(RangeFetcher fetcher, String bucket) {
    this.fetcher = fetcher;
    this.bucket = bucket;
    entries.put("", folder(""));
  }

  String bucket() {
    return bucket;
  }

  /// Finds the object with a key, or else everything in that folder.
  synchronized void discover(String key, boolean mayBeObject) throws IOException {
    Optional<S3Entry> object = mayBeObject ? fetcher.find(bucket, key) : Optional.empty();
    if (object.isEmpty() || object.get().size() == 0) {
      list(key, null);
      names.keySet().stream()
          .filter(folder -> folder.startsWith(prefixOf(key)))
          .forEach(listed::add);
    }
    if (!entries.containsKey(key)) {
      add(
          object.orElseThrow(
              () ->
                  S3Errors.because("S3 has no such object or folder, or the keys may not get it")));
    }
  }

  /// Outside the folders that are listed, it finds only folders.
  synchronized S3Entry find(String key) throws IOException {
    if (!entries.containsKey(key) && !listed.contains(parentOf(key)) && !listed.contains(key)) {
      list(key, "/");
    }
    S3Entry entry = entries.get(key);
    if (entry == null) {
      throw new NoSuchFileException(key);
    }
    return entry;
  }

  synchronized List<String> namesIn(String folder) throws IOException {
    if (!listed.contains(folder)) {
      list(folder, "/");
    }
    return List.copyOf(names.getOrDefault(folder, Set.of()));
  }

  /// The next objects in the order of keys.
  synchronized List<S3Entry> objectsAfter(String key, int most) {
    List<S3Entry> next = new ArrayList<>();
    for (var at = entries.higherEntry(key);
        at != null && next.size() < most;
        at = entries.higherEntry(at.getKey())) {
      if (at.getValue().size() > 0) {
        next.add(at.getValue());
      }
    }
    return next;
  }

  /// @param delimiter null to list the folders below it too
  private void list(String folder, @Nullable String delimiter) throws IOException {
    // XML cannot hold every character of a key.
    var request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(prefixOf(folder))
            .delimiter(delimiter)
            .encodingType(EncodingType.URL);
    ListObjectsV2Response page;
    do {
      page = fetcher.patience().ask(() -> fetcher.client().listObjectsV2(request.build()));
      addAll(page);
      request.continuationToken(page.nextContinuationToken());
    } while (!Boolean.FALSE.equals(page.isTruncated()));
    listed.add(folder);
  }

  private void addAll(ListObjectsV2Response page) throws IOException {
    for (S3Object object : page.contents()) {
      Matcher mark = FOLDER_MARK.matcher(object.key());
      add(
          object.size() == 0 && mark.matches()
              ? folder(mark.group(1))
              : new S3Entry(
                  bucket,
                  object.key(),
                  object.size(),
                  requireNonNullElse(object.eTag(), ""),
                  FileTime.from(requireNonNullElse(object.lastModified(), Instant.EPOCH))));
    }
    for (CommonPrefix below : page.commonPrefixes()) {
      add(folder(parentOf(below.prefix())));
    }
  }

  private void add(S3Entry entry) throws IOException {
    String key = entry.key();
    S3Entry known = entries.putIfAbsent(key, entry);
    if (known == null) {
      String name = key.substring(key.lastIndexOf('/') + 1);
      if (key.startsWith("/") || (name.isEmpty() && entry.isRegularFile())) {
        throw S3Errors.because("the key " + key + " is no file's path; rename it");
      }
      names.computeIfAbsent(parentOf(key), _ -> new TreeSet<>()).add(name);
      add(folder(parentOf(key)));
    } else if (known.isDirectory() != entry.isDirectory()) {
      if (known.size() + entry.size() > 0) {
        throw S3Errors.because(key + " is both an object and a folder; rename one");
      }
      entries.put(key, folder(key));
    }
  }

  private S3Entry folder(String key) {
    return new S3Entry(bucket, key, 0, null);
  }

  private static String prefixOf(String folder) {
    return folder.isEmpty() ? "" : folder + "/";
  }

  private static String parentOf(String key) {
    return key.substring(0, Math.max(0, key.lastIndexOf('/')));
  }
}
