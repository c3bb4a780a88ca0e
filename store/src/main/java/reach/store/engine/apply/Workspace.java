package reach.store.engine.apply;

import reach.store.log.LogFormat;
import reach.store.record.RadixSort;
import reach.store.run.RunReader;
import reach.store.table.Tables;
import reach.store.tree.RangeReader;

/// The buffers that applying reuses from one snapshot to the next.
record Workspace(
    NetChanges net, RadixSort sorter, RunReader runs, RangeReader ranges, LogFormat log) {
  Workspace(Tables tables) {
    this(
        new NetChanges(tables),
        new RadixSort(),
        new RunReader(),
        new RangeReader(),
        new LogFormat());
  }
}
