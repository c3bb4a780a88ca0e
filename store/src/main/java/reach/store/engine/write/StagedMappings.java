package reach.store.engine.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reach.store.run.Run;
import reach.store.tree.Partition;
import reach.store.tree.Tree;
import reach.store.tree.TreeName;

/// Maps open loads' runs for as long as one merge or commit reads them. An index leaves them
/// unmapped, since thousands of loads may be open, and a process has only some 65,000 mappings.
public final class StagedMappings implements AutoCloseable {
  private final List<Run> mapped = new ArrayList<>();

  /// The same records, in runs that can be read until this is closed.
  Partition readable(TreeName tree, Partition partition) throws IOException {
    if (!tree.isStaged()) {
      return partition;
    }
    int first = mapped.size();
    for (Run run : partition.runs()) {
      mapped.add(Run.open(run.file(), run.summary()));
      mapped.getLast().map();
    }
    return new Partition(partition.first(), List.copyOf(mapped.subList(first, mapped.size())));
  }

  public Map<TreeName, Tree> readable(Map<TreeName, Tree> trees) throws IOException {
    Map<TreeName, Tree> readable = new TreeMap<>();
    for (Map.Entry<TreeName, Tree> tree : trees.entrySet()) {
      List<Partition> partitions = new ArrayList<>();
      for (Partition partition : tree.getValue().partitions()) {
        partitions.add(readable(tree.getKey(), partition));
      }
      readable.put(tree.getKey(), new Tree(partitions));
    }
    return readable;
  }

  @Override
  public void close() {
    mapped.forEach(Run::release);
  }
}
