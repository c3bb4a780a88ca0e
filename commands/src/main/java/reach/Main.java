package reach;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;
import reach.base.Refusal;
import reach.cli.CountCommand;
import reach.cli.DeleteCommand;
import reach.cli.DescribeCommand;
import reach.cli.EraseCommand;
import reach.cli.ExpireCommand;
import reach.cli.HistoryCommand;
import reach.cli.LoadCommand;
import reach.cli.PlanCommand;
import reach.cli.RevertCommand;
import reach.cli.SegmentsCommand;
import reach.generate.GenerateCommand;
import reach.ops.BackupCommand;
import reach.ops.CheckCommand;
import reach.ops.ConfigureCommand;
import reach.ops.DemoCommand;
import reach.ops.DigestsCommand;
import reach.ops.DownCommand;
import reach.ops.DrainCommand;
import reach.ops.ForgetCommand;
import reach.ops.InitCommand;
import reach.ops.NodeCommand;
import reach.ops.PrepareCommand;
import reach.ops.PruneCommand;
import reach.ops.RegroupCommand;
import reach.ops.RestoreCommand;
import reach.ops.RolloutCommand;
import reach.ops.SignOnCommand;
import reach.ops.StatusCommand;
import reach.ops.TokenCommand;
import reach.ops.UndrainCommand;
import reach.ops.UpCommand;
import reach.ops.UpgradeCommand;
import reach.ops.VoterCommand;

/// Runs one command. It exits with 0 on success, 1 on a failure and 2 on bad usage.
@Command(
    name = "reach",
    description = "Finds the segments that together reach the most households.",
    versionProvider = Main.Version.class,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    usageHelpAutoWidth = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      UpCommand.class,
      DownCommand.class,
      LoadCommand.class,
      DeleteCommand.class,
      RevertCommand.class,
      HistoryCommand.class,
      EraseCommand.class,
      ExpireCommand.class,
      DescribeCommand.class,
      SegmentsCommand.class,
      PlanCommand.class,
      CountCommand.class,
      StatusCommand.class,
      TokenCommand.class,
      SignOnCommand.class,
      RolloutCommand.class,
      DigestsCommand.class,
      DrainCommand.class,
      UndrainCommand.class,
      ForgetCommand.class,
      VoterCommand.class,
      RegroupCommand.class,
      UpgradeCommand.class,
      ConfigureCommand.class,
      PrepareCommand.class,
      NodeCommand.class,
      InitCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      PruneCommand.class,
      CheckCommand.class,
      GenerateCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class Main {
  private Main() {}

  /// The build's version, from the jar's manifest.
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"reach " + requireNonNullElse(version, "unpackaged")};
    }
  }

  public static void main(String[] args) throws Exception {
    boolean isPlainNode = args.length == 2 && args[0].equals("node") && !args[1].startsWith("-");
    System.exit(isPlainNode ? runNode(Path.of(args[1])) : commandLine().execute(args));
  }

  /// Describing every command to the parser would take a quarter of a node's start.
  private static int runNode(Path folder) throws Exception {
    Locale.setDefault(Locale.ROOT);
    try {
      return new NodeCommand(folder).call();
    } catch (Refusal | IOException | UncheckedIOException failure) {
      System.err.println("reach: " + describe(failure));
      return 1;
    }
  }

  /// Every command, with expected failures reported in one line and bugs with their stack trace.
  public static CommandLine commandLine(Class<?>... moreCommands) {
    // Numbers are read by programs and typed back, so they keep their digits in every language.
    Locale.setDefault(Locale.ROOT);
    CommandLine commands = new CommandLine(new Main());
    for (Class<?> command : moreCommands) {
      commands.addSubcommand(command);
    }
    return commands
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .registerConverter(LocalDate.class, Main::parseDate)
        .setParameterExceptionHandler((mistake, _) -> explain(mistake))
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              command.getErr().println("reach: " + describe(failure));
              return 1;
            });
  }

  private static LocalDate parseDate(String text) {
    try {
      return LocalDate.parse(text);
    } catch (DateTimeParseException _) {
      throw new TypeConversionException("'" + text + "' is not a date such as 2027-01-05");
    }
  }

  /// Points to the help rather than printing it, which would scroll the cause away.
  private static int explain(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    if (!command.getSubcommands().isEmpty()) {
      command.usage(err);
    }
    err.println("reach: " + mistake.getMessage());
    UnmatchedArgumentException.printSuggestions(mistake, err);
    if (command.getSubcommands().isEmpty()) {
      err.printf("See `%s --help`.%n", command.getCommandSpec().qualifiedName());
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static String describe(Exception failure) throws Exception {
    return switch (failure) {
      case Refusal refusal -> refusal.detail();
      case UncheckedIOException unchecked -> describe(requireNonNull(unchecked.getCause()));
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> "no permission for " + denied.getFile();
      case FileSystemException other -> other.toString();
      case IOException other -> requireNonNullElse(other.getMessage(), other.toString());
      default -> throw failure;
    };
  }
}
