package reach.store.engine.state;

import java.util.List;
import reach.store.record.RecordSource;
import reach.store.run.Run;
import reach.store.run.RunScan;
import reach.store.tree.RangeReader;
import reach.store.tree.TreeName;

/// A generation whose memtable was written as these runs. They are kept with its log even after the
/// trees have merged them, as the log's index: a pin reads from them just the changes that it must
/// undo.
public record Flushed(Generation generation, long gained, List<Run> lists, List<Run> rows)
    implements Layer {
  public List<Run> in(TreeName order) {
    return order.equals(TreeName.LISTS) ? lists : rows;
  }

  @Override
  public long first() {
    return generation.first();
  }

  @Override
  public long last() {
    return generation.last();
  }

  @Override
  public long records() {
    return lists.stream().mapToLong(Run::records).sum();
  }

  @Override
  public void addTo(RangeReader reader, TreeName order) {
    reader.add(in(order));
  }

  @Override
  public RecordSource scanLists() {
    return RunScan.of(lists);
  }
}
