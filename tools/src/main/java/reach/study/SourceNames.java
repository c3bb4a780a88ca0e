package reach.study;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.generate.PairSource;
import reach.plan.Names;

/// A source's own numbering as a dictionary, which spares storing 40 million names.
public record SourceNames(PairSource source) implements Names {
  @Override
  public int size() {
    return source.segments();
  }

  @Override
  public int find(String name) {
    return source.find(name);
  }

  @Override
  public String name(int segment) {
    return source.name(segment);
  }

  @Override
  public int compare(int left, int right) {
    return Integer.compare(left, right);
  }

  @Override
  public RoaringBitmap withPrefixes(List<String> prefixes) {
    RoaringBitmap found = new RoaringBitmap();
    for (String prefix : prefixes) {
      found.add((long) source.firstFrom(prefix), source.endOf(prefix));
    }
    return found;
  }
}
