package reach.solver;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import reach.base.Deadline;
import reach.cluster.Section;
import reach.question.Request;
import reach.rpc.Refusals;
import reach.wire.WireReader;

/// One call to a [Hub] for each section.
///
/// @param hubGroup the group whose replicas are a section's hubs, if only as a last resort
/// @param merges whether the hubs have time to spare for [Merging]
record HubRoute(List<Section> sections, Hubs hubs, ToIntFunction<Section> hubGroup, boolean merges)
    implements Route {
  /// Reaches any hub of a section, and keeps trying until the deadline.
  @FunctionalInterface
  interface Hubs {
    CompletableFuture<byte[]> call(Section section, byte[] message, Deadline deadline);
  }

  @Override
  public void deliver(Errand errand, Receiver receiver) {
    Merging merging = merges ? errand.merging : Merging.NONE;
    errand.visit(
        sections,
        section ->
            hubs.call(
                section,
                Hub.request(section, errand.kind, merging, errand.requestFor(section)),
                errand.deadline),
        (section, call) -> {
          if (!Refusals.endsWithin(call, Errand.beforeRollCall(errand.deadline))) {
            callTheRoll(section, call, errand);
          }
          WireReader replies = new WireReader(errand.await(section, call));
          for (int group = section.first(); group < section.end(); group++) {
            receiver.accept(group, replies.readBytes());
          }
        });
  }

  /// While a section is late, sends each of its groups a request with no question. That costs them
  /// next to nothing, and shows which of them a refusal should name. The hubs' own group comes
  /// first, since no other can be heard without it.
  private void callTheRoll(Section section, CompletableFuture<byte[]> late, Errand errand) {
    byte[] empty = new Request(errand.snapshot, List.of()).toBytes();
    int first = hubGroup.applyAsInt(section);
    errand.visit(
        section.groups().stream().sorted(Comparator.comparing(g -> g.first() != first)).toList(),
        group ->
            hubs.call(
                section,
                Hub.request(group, Errand.Kind.ANSWERS, Merging.NONE, empty),
                errand.deadline),
        (group, call) -> {
          errand.waitFor(CompletableFuture.anyOf(late, call));
          if (errand.deadline.passed()) {
            errand.await(group, call);
          }
        });
  }
}
