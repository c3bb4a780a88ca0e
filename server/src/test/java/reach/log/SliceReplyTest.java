package reach.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import reach.manifest.Slot;

class SliceReplyTest {
  @Property(tries = 300, seed = "1")
  void repliesOfAnySizeAddUpToTheSlices(
      @ForAll @Size(max = 8) List<byte @Size(max = 40) []> slices,
      @ForAll @IntRange(min = 1, max = 100) int limit) {
    List<byte[]> received = new ArrayList<>();
    var begun = new ByteArrayOutputStream();
    while (received.size() < slices.size()) {
      List<byte[]> left = slices.subList(received.size(), slices.size());
      var first = new Slot(received.size() + 1, 7);
      SliceReply reply =
          SliceReply.fromBytes(
                  SliceReply.toBytes(List.of(SliceReply.of(first, left, begun.size(), limit))))
              .getFirst();
      assertThat(reply.slices().stream().mapToInt(part -> part.length).sum()).isBetween(0, limit);
      assertThat(reply.slices()).isNotEmpty();
      assertThat(reply.first()).isEqualTo(first);
      for (byte[] part : reply.slices()) {
        begun.writeBytes(part);
        if (!reply.cut()) {
          received.add(begun.toByteArray());
          begun.reset();
        }
      }
    }
    assertThat(received).containsExactlyElementsOf(slices);
  }
}
