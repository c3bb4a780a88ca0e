package reach.gateway.change;

import static reach.base.Checks.require;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import reach.api.Selection;
import reach.base.Deadline;
import reach.base.Reason;
import reach.base.Refusal;
import reach.gateway.http.Backend;
import reach.gateway.http.Exchange;
import reach.gateway.http.JsonBody;
import reach.gateway.http.Limits;
import reach.manifest.PrefixCover;
import reach.plan.Names;

/// The segments that a change names, by ID and by prefix.
public record ChosenSegments(Selection selection, Names names) {
  public static final String KNOWN_ONLY = "known_only";

  /// A prefix may not be empty, as it would match everything.
  public static final JsonBody.Ids LIST = new JsonBody.Ids(0);

  /// A request holds its prefixes' matches, their union with its IDs, those that have pairs, and a
  /// block or a question that lists them, both whole and as it is sent.
  private static final int COPIES_OF_A_SET = 6;

  /// @param verb what the change does, for the message
  public static Selection selectionIn(JsonBody body, String verb) {
    var selection = new Selection(body.ids("prefixes"), body.ids("segments"));
    require(!selection.equals(Selection.NONE), "name what to " + verb + " in segments or prefixes");
    return selection;
  }

  /// Whether an ID or prefix that matches nothing is to be refused.
  public static boolean knownOnly(Exchange exchange) {
    return exchange.context().queryParam(KNOWN_ONLY) == null
        || BatchOptions.isOn(KNOWN_ONLY, exchange);
  }

  /// Among all the names that are committed by now.
  public static ChosenSegments find(Selection selection, Backend backend, Deadline deadline) {
    backend.dictionary().sync(deadline);
    return new ChosenSegments(
        selection,
        backend.dictionary().names().checkedBy(() -> deadline.check("the search by prefix")));
  }

  /// Reserves what a request takes to work with the matches of some prefixes, which may be a bit
  /// for every segment. Call it once, before they are [found][#find].
  public static void reserve(List<String> prefixes, Backend backend, Exchange exchange) {
    if (!prefixes.isEmpty()) {
      reserve(prefixes, find(Selection.NONE, backend, exchange.deadline()).names, exchange);
    }
  }

  /// The same among some names.
  public static void reserve(List<String> prefixes, Names names, Exchange exchange) {
    var _ = names.withPrefixes(prefixes, bytes -> exchange.holdMore(COPIES_OF_A_SET * bytes));
  }

  public RoaringBitmap numbers() {
    int[] named =
        selection.segments().stream().mapToInt(names::find).filter(at -> at >= 0).toArray();
    return RoaringBitmap.or(
        RoaringBitmap.bitmapOfUnordered(named), names.withPrefixes(selection.prefixes()));
  }

  /// For the history.
  public static List<String> prefixesOf(Selection selection) {
    return new PrefixCover().addAll(selection.prefixes()).addAll(selection.segments()).toList();
  }

  public List<String> unknownIds() {
    return selection.segments().stream().filter(id -> names.find(id) < 0).toList();
  }

  /// A segment that has lost its pairs keeps its name, so the repeat of a change passes.
  ///
  /// @param participle what the change would have done, for the message
  public void refuseUnknown(String participle) {
    List<String> unknown = new ArrayList<>(unknownIds());
    unknown.addAll(names.unmatchedPrefixes(selection.prefixes(), _ -> true));
    if (!unknown.isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT,
          "the cluster never had a segment that matches %s, so nothing was %s; check the spelling, or add known_only=false"
              .formatted(Limits.quoted(unknown.getFirst()), participle),
          unknown);
    }
  }
}
