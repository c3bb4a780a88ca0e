package reach.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.bench.check.Audit;
import reach.bench.history.History;
import reach.bench.report.Report;

/// `reach bench check`.
@Command(
    name = "check",
    description = "Compares recorded answers with exact greedy. Needs no cluster.")
final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private CheckOptions options;

  @Parameters(
      paramLabel = "HISTORY",
      arity = "1..*",
      description = "Folders or files that hold every run made on the cluster, from every machine.")
  private List<Path> paths;

  @Option(
      names = "--waits",
      description = "Also pool the runs' waits and sum their rates, as if all ran at once.")
  private boolean waits;

  @Override
  public Integer call() throws IOException {
    History history = History.read(paths);
    Audit audit = options.audit(history);
    Report report = new Report(spec.commandLine().getOut(), history.runs().getFirst().recipe());
    if (waits) {
      report.pooled(history.runs());
    }
    report.audit(audit);
    return report.finish(audit.broken());
  }
}
