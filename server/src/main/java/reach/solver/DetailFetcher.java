package reach.solver;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import reach.api.PlanAnswer;
import reach.api.ReachAnswer;
import reach.api.SegmentList;
import reach.change.Detail;
import reach.change.DetailColumn;
import reach.plan.Names;
import reach.plan.Shards;
import reach.question.Question;
import reach.question.Reply;
import reach.question.Segments;
import reach.question.Tally;

/// Gets the details of the segments in one query's answer, and has them ride with the query's own
/// rounds where it can. A plan counts its picks before it answers, or reads the whole columns of a
/// few candidates, so those rounds name the picks already. For one thread.
final class DetailFetcher implements Shards.Filter {
  /// Looking up more candidates than this takes the shards longer than a round for the picks.
  private static final int MAX_CANDIDATES = 2_000;

  /// A longer count is no plan's, and so has no details in its answer.
  private static final int MAX_PICKS = 10_000;

  private final Shards shards;
  private final RoaringBitmap asked = new RoaringBitmap();
  private final Int2ObjectMap<byte[]> names = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<byte[]> prices = new Int2ObjectOpenHashMap<>();
  private final Names dictionary;

  DetailFetcher(Shards shards, Names dictionary) {
    this.shards = shards;
    this.dictionary = dictionary;
  }

  @Override
  public Shards shards() {
    return shards;
  }

  @Override
  public List<Reply> ask(List<Question> questions) {
    var likely = new RoaringBitmap();
    for (Question question : questions) {
      if (question instanceof Question.Count count
          && count.segments() instanceof Segments.Ranked(int[] picks)
          && picks.length <= MAX_PICKS) {
        likely.add(picks);
      } else if (question instanceof Question.Bill bill) {
        likely.add(bill.segments());
      } else if (question instanceof Question.Overlaps overlaps) {
        likely.add(overlaps.segments());
      } else if (question instanceof Question.ColumnsOf columns
          && columns.arc().isWhole()
          && columns.segments().length <= MAX_CANDIDATES) {
        likely.add(columns.segments());
      }
    }
    return askWith(questions, RoaringBitmap.andNot(likely, asked));
  }

  @Override
  public void addUp(Question question, boolean background, Consumer<Tally> receiver) {
    shards.addUp(question, background, receiver);
  }

  private List<Reply> askWith(List<Question> questions, RoaringBitmap segments) {
    if (segments.isEmpty()) {
      return shards.ask(questions);
    }
    List<Question> all = new ArrayList<>(questions);
    all.add(new Question.DetailsOf(segments.toArray(), groups()));
    List<Reply> replies = shards.ask(all);
    asked.or(segments);
    for (Reply reply : replies) {
      for (DetailColumn column : reply.details()) {
        Int2ObjectMap<byte[]> values =
            switch (column.detail()) {
              case NAME -> names;
              case CPM -> prices;
            };
        for (int i = 0; i < column.size(); i++) {
          values.put(column.segments()[i], column.value(i));
        }
      }
    }
    return replies;
  }

  PlanAnswer addTo(PlanAnswer plan) {
    fetch(plan.segments().stream().map(PlanAnswer.Pick::id));
    PlanAnswer.Effort before = plan.sketch();
    Usage usage = usage();
    return plan.withSegments(
        plan.segments().stream()
            .map(pick -> pick.withDetails(nameOf(pick.id()), cpmOf(pick.id())))
            .toList(),
        new PlanAnswer.Effort(
            before.spec(),
            usage.rounds(),
            before.sampledHouseholds(),
            before.pairs(),
            usage.scannedPairs(),
            usage.replyBytes()));
  }

  ReachAnswer addTo(ReachAnswer count) {
    List<ReachAnswer.Part> parts = count.segments();
    if (parts == null) {
      return count;
    }
    fetch(parts.stream().map(ReachAnswer.Part::id));
    return count.withSegments(
        parts.stream().map(part -> part.withDetails(nameOf(part.id()), cpmOf(part.id()))).toList());
  }

  SegmentList addTo(SegmentList list) {
    fetch(list.segments().stream().map(SegmentList.Entry::id));
    return list.withSegments(
        list.segments().stream()
            .map(each -> each.withDetails(nameOf(each.id()), cpmOf(each.id())))
            .toList());
  }

  /// Makes a round for those that rode with none.
  private void fetch(Stream<String> ids) {
    RoaringBitmap missing =
        RoaringBitmap.bitmapOfUnordered(ids.mapToInt(dictionary::find).toArray());
    missing.andNot(asked);
    if (!missing.isEmpty()) {
      var _ = askWith(List.of(), missing);
    }
  }

  private @Nullable String nameOf(String id) {
    byte[] value = names.get(dictionary.find(id));
    return value == null ? null : new String(value, UTF_8);
  }

  /// An exact quotient has no more decimals than it needs.
  private @Nullable BigDecimal cpmOf(String id) {
    byte[] value = prices.get(dictionary.find(id));
    return value == null
        ? null
        : BigDecimal.valueOf(Detail.thousandthsIn(value)).divide(BigDecimal.valueOf(1000));
  }
}
