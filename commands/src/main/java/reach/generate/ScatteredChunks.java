package reach.generate;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import reach.generate.market.Cells;
import reach.generate.market.PairSink;
import reach.generate.random.Dice;
import reach.generate.random.Permutation;

/// Chunks that are each an even sample of all pairs, shuffled.
///
/// All cells are cut into runs as long as the number of chunks, and each chunk takes one cell of
/// every run, at random.
final class ScatteredChunks implements Chunks {
  private static final int SCATTER = 5;

  private final List<Cells> sources;
  private final int count;
  private final long seed;
  private final Permutation turns;

  ScatteredChunks(List<Cells> sources, int count, long seed) {
    this.sources = sources;
    this.count = count;
    this.seed = seed;
    turns = new Permutation(count, new Dice(seed, SCATTER, -1).bits());
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void write(long chunk, PairSink sink) {
    LongArrayList pairs = new LongArrayList();
    PairSink keep = (segment, household) -> pairs.add(((long) segment << 32) | household);
    long run = 0;
    long cell = cell(run, chunk);
    long start = 0;
    for (Cells source : sources) {
      long end = start + source.cells();
      for (; cell < end; cell = cell(++run, chunk)) {
        source.write(cell - start, keep);
      }
      start = end;
    }
    new Dice(seed, SCATTER, chunk).shuffle(pairs);
    pairs.forEach((long pair) -> sink.add((int) (pair >>> 32), (int) pair));
  }

  private long cell(long run, long chunk) {
    long turn = chunk + (((Dice.mix(seed + run) >>> 32) * count) >>> 32);
    return run * count + turns.apply((int) (turn < count ? turn : turn - count));
  }
}
