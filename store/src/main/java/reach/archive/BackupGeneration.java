package reach.archive;

import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import reach.base.Reason;
import reach.base.Refusal;

/// The time from a backup to the next prune. It lasts as long as the empty object `generations/ID`
/// exists: a backup makes that, and a prune deletes it.
///
/// New chunks have the ID in their names, so no name that a prune has chosen to delete is ever used
/// again, however late that deletion arrives. A node that does not see the object while another
/// does is looking at some other folder.
public record BackupGeneration(String id) {
  static final String ID = "[0-9a-f]{16}";
  private static final String FOLDER = "generations";

  /// Marks one whose object was made by a single request. A second request might arrive after a
  /// prune, and make it look as if the generation had never ended.
  private static final String BEGUN = ".begun";

  private static final int ATTEMPTS = 3;

  /// Joins the one that is open, so that what a failed backup sent is used, or else begins one.
  public static BackupGeneration join(Archive archive) {
    List<String> names = archive.list(FOLDER);
    return names.stream()
        .filter(name -> name.matches(ID) && names.contains(name + BEGUN))
        .sorted()
        .findFirst()
        .map(BackupGeneration::new)
        .orElseGet(() -> begin(archive));
  }

  private static BackupGeneration begin(Archive archive) {
    for (int attempt = 1; ; attempt++) {
      var fresh = new BackupGeneration(UUID.randomUUID().toString().replace("-", "").substring(16));
      try {
        archive.putOnce(fresh.path(), new byte[0]);
        archive.put(fresh.path() + BEGUN, new byte[0]);
        return fresh;
      } catch (Refusal refusal) {
        if (attempt == ATTEMPTS) {
          throw refusal;
        }
      }
    }
  }

  static void endAll(Archive archive) {
    archive.list(FOLDER).stream()
        .filter(name -> name.matches(ID + "(" + Pattern.quote(BEGUN) + ")?"))
        .forEach(name -> archive.delete(FOLDER + "/" + name));
  }

  private boolean isOpen(Archive archive) {
    return archive.get(path(), 0).isPresent();
  }

  /// For the node that joined it.
  public void requireOpen(Archive archive) {
    if (!isOpen(archive)) {
      throw ended(archive);
    }
  }

  static Refusal ended(Archive archive) {
    return new Refusal(
        Reason.CONFLICT,
        archive.name() + " was pruned or unmounted during the backup. Back up again.");
  }

  /// For any other node. The one that joined it can tell whether the cause was a prune instead.
  public void requireSeen(Archive archive) {
    if (!isOpen(archive)) {
      throw new Refusal(
          Reason.CONFLICT,
          "%s is not shared: %s, which another node sees, is not there"
              .formatted(archive.name(), path()));
    }
  }

  private String path() {
    return FOLDER + "/" + id;
  }
}
