package reach.bench;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import reach.bench.history.History;
import reach.bench.report.Report;

/// `reach bench waits`.
@Command(
    name = "waits",
    description = "Pools the waits of plan phases that ran at the same time, and sums their rates.")
final class WaitsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "RUN",
      arity = "1..*",
      description = "Each machine's file of one phase, such as out-*/0002-part*.")
  private List<Path> paths;

  @Override
  public Integer call() throws IOException {
    History history = History.read(paths);
    require(history.hasPlans(), "these files hold no plan phase");
    Report report = new Report(spec.commandLine().getOut(), history.runs().getFirst().recipe());
    report.pooled(history.runs());
    return report.finish(history.broken());
  }
}
