package reach.study;

import java.util.Locale;
import reach.generate.market.Shape;

/// One trial's result.
///
/// @param x the value of the setting that its sweep varies
/// @param quality the picks' true reach over exact greedy's
/// @param error the reported reach against the true reach, as a signed share
/// @param pairs of the sketch that chose the picks
record Finding(
    Sweep sweep,
    Shape shape,
    String kind,
    int x,
    int seed,
    double quality,
    double error,
    long pairs,
    int rounds,
    long scannedPairs) {
  static final String CSV_HEADER =
      "sweep,shape,class,x,seed,quality,error,pairs,rounds,scanned_pairs";

  String csv() {
    return String.format(
        Locale.ROOT,
        "%s,%s,%s,%d,%d,%.5f,%.5f,%d,%d,%d",
        sweep,
        shape,
        kind,
        x,
        seed,
        quality,
        error,
        pairs,
        rounds,
        scannedPairs);
  }
}
