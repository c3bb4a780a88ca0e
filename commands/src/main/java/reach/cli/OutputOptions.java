package reach.cli;

import static reach.base.Checks.require;

import picocli.CommandLine.Option;

/// How `plan`, `count` and `segments` print their answers.
final class OutputOptions {
  enum Form {
    TABLE,
    JSON,
    CSV
  }

  @Option(names = "--json", description = "Print the HTTP answer.")
  private boolean json;

  @Option(names = "--csv", description = "Print CSV that is safe to open in a spreadsheet.")
  private boolean csv;

  Form form() {
    require(!(json && csv), "choose --json or --csv, not both");
    return json ? Form.JSON : csv ? Form.CSV : Form.TABLE;
  }
}
