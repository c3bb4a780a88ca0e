package reach.study;

import static reach.base.Checks.require;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import reach.generate.Count;
import reach.generate.Generator;
import reach.generate.market.Shape;
import reach.io.SafeFiles;

/// `reach study`.
@Command(
    name = "study",
    description = {
      "Measures what the threshold and the cap do to accuracy, and draws the plots.",
      "Needs no cluster. Takes about 14 GB of heap and 1 GB of temporary disk at the default size."
    })
public final class StudyCommand implements Callable<Integer> {
  private static final long DATA_SEED = 1;

  @Spec private CommandSpec command;

  @Option(names = "--out", paramLabel = "DIR", description = "Where to write the results.")
  private Path out = Path.of("study");

  @Option(
      names = "--pairs",
      paramLabel = "N",
      converter = Count.class,
      description = "The size of each data set, such as 20M.")
  private long pairs = 150_000_000;

  @Option(
      names = "--shapes",
      split = ",",
      paramLabel = "SHAPE",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Shape> shapes = List.of(Shape.WIDE, Shape.DEEP);

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "Trials for each class of question and each setting.")
  private int seeds = 8;

  @Override
  public Integer call() throws IOException {
    require(seeds >= 1 && seeds <= 10_000, "--seeds must be 1 to 10,000, got " + seeds);
    Files.createDirectories(out);
    List<Finding> trials = new ArrayList<>();
    for (Shape shape : shapes) {
      trials.addAll(study(shape));
    }
    new Findings(trials).write(out);
    command.commandLine().getOut().printf("Wrote %,d trials to %s%n", trials.size(), out);
    return 0;
  }

  private List<Finding> study(Shape shape) throws IOException {
    Generator data = Generator.of(shape, DATA_SEED, pairs);
    List<Finding> found = new ArrayList<>();
    progress(shape, "loading");
    Path stores = Files.createTempDirectory("reach-study-");
    try (Lab lab = new Lab(data, stores)) {
      Trials trials = new Trials(shape, data, lab, seeds);
      for (Sweep sweep : Sweep.values()) {
        progress(shape, sweep.method + " against " + sweep.setting);
        found.addAll(trials.run(sweep));
      }
    } finally {
      SafeFiles.deleteTree(stores);
    }
    return found;
  }

  private void progress(Shape shape, String step) {
    command.commandLine().getErr().println(shape + ": " + step);
  }
}
