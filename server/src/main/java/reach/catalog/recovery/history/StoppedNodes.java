package reach.catalog.recovery.history;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reach.catalog.ratis.VoterDisk;
import reach.runtime.Host;

/// An operator's word that a node's process does not run, given on a voter as the empty file
/// `data/catalog/stopped-NODE`. Used by one thread.
///
/// Such a node needs no [notice][reach.manifest.View#toNotify], since it will vouch only once it
/// has read the catalog again. The cluster cannot tell it from one that is cut off. The word is
/// true only for now, so a file is deleted unless it was made while this process ran, and a notice
/// to that node is due.
final class StoppedNodes {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedNodes.class);

  private final FlagFiles files;
  private boolean looked;

  StoppedNodes(Host host) {
    files = new FlagFiles(host.disk(), VoterDisk.folder(host.config()), "stopped-");
  }

  Set<String> among(List<String> toNotify) throws IOException {
    var stopped = new HashSet<String>();
    for (String node : files.list()) {
      if (looked && toNotify.contains(node)) {
        stopped.add(node);
      } else {
        files.remove(node);
        LOG.info("Deleted the file stopped-{}, which counts only while that node is awaited", node);
      }
    }
    looked = true;
    return stopped;
  }
}
