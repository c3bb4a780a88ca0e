package reach.names;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import reach.plan.Names;

/// A real [NameTable] for tests that need no name log.
public final class FixedNames {
  private FixedNames() {}

  /// A table of just these names, in memory. Repeats are skipped.
  public static Names of(List<String> names) {
    return table(names);
  }

  static NameTable table(List<String> names) {
    Arena arena = Arena.ofAuto();
    long bytes = names.stream().mapToLong(name -> name.getBytes(UTF_8).length).sum();
    MemorySegment text = arena.allocate(bytes);
    MemorySegment locators =
        arena.allocate((long) NameText.LOCATOR_BYTES * names.size(), Long.BYTES);
    var table = new NameTable(() -> text, () -> locators, names.size(), arena);
    var list = new NameList();
    for (String name : names) {
      list.add(name);
      if (list.full()) {
        table.addAll(list);
        list.clear();
      }
    }
    table.addAll(list);
    while (table.sortChunk()) {}
    return table;
  }
}
