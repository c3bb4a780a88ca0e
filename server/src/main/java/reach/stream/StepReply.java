package reach.stream;

import java.util.ArrayList;
import java.util.List;
import reach.base.Reason;
import reach.base.Refusal;
import reach.question.Step;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The reply to a [StepRequest]: a format version, the number of steps, the section's groups, and
/// each step with its length.
final class StepReply {
  private static final int VERSION = 2;

  private StepReply() {}

  static byte[] encode(Step step) {
    var out = new WireWriter((int) step.bytes());
    step.write(out);
    return out.toBytes();
  }

  /// @param steps from [#encode]
  static byte[] write(Groups section, List<byte[]> steps) {
    var out =
        new WireWriter(
            32 + 2 * section.size() + steps.stream().mapToInt(step -> step.length + 5).sum());
    out.writeVarint(VERSION);
    out.writeVarint(steps.size());
    section.write(out);
    steps.forEach(out::writeBytes);
    return out.toBytes();
  }

  /// How many steps a reply holds, without decoding them.
  static int count(byte[] reply) {
    return readCount(new WireReader(reply));
  }

  private static int readCount(WireReader in) {
    in.expectVersion("a list of steps", VERSION);
    return in.readCount(1);
  }

  /// The steps, if they are exactly those that were asked for.
  static List<Step> read(byte[] reply, Groups section, long after) {
    var in = new WireReader(reply);
    int count = readCount(in);
    Groups sent = Groups.read(in);
    List<Step> steps = new ArrayList<>();
    for (long expected = after + 1; expected <= after + count; expected++) {
      Step step = Step.read(new WireReader(in.readBytes()));
      if (!sent.equals(section) || step.snapshot() != expected) {
        throw new Refusal(
            Reason.MISMATCH,
            "step %d of %s came in place of step %d of %s"
                .formatted(step.snapshot(), sent, expected, section));
      }
      steps.add(step);
    }
    return steps;
  }
}
