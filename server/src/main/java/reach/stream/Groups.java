package reach.stream;

import static reach.base.Checks.require;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import reach.cluster.Section;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// The groups whose steps one poll brings, merged. They travel as packed values.
///
/// @param numbers ascending
record Groups(List<Integer> numbers) {
  Groups {
    require(!numbers.isEmpty() && numbers.getFirst() >= 0, "no such groups");
    for (int i = 1; i < numbers.size(); i++) {
      require(numbers.get(i - 1) < numbers.get(i), "groups must be in ascending order");
    }
  }

  static Groups of(Section section) {
    return new Groups(IntStream.range(section.first(), section.end()).boxed().toList());
  }

  int first() {
    return numbers.getFirst();
  }

  int size() {
    return numbers.size();
  }

  List<Groups> oneByOne() {
    return numbers.stream().map(group -> new Groups(List.of(group))).toList();
  }

  void write(WireWriter out) {
    out.writePacked(numbers.stream().mapToInt(group -> group).toArray(), size());
  }

  static Groups read(WireReader in) {
    return new Groups(Arrays.stream(in.readPacked()).boxed().toList());
  }
}
