package reach.change;

import java.util.Arrays;
import reach.base.Reason;
import reach.base.Refusal;
import reach.wire.WireReader;
import reach.wire.WireWriter;

/// One thing that is told about a segment. Its value is a few bytes, and no bytes mean no value.
public enum Detail {
  /// What people call the segment, in UTF-8.
  NAME(0),
  /// Thousandths of the price of a thousand impressions, as a varint.
  CPM(1);

  public static final int MAX_BYTES = 128;

  private final int code;

  Detail(int code) {
    this.code = code;
  }

  /// What stands for it in files and messages.
  public int code() {
    return code;
  }

  static Detail withCode(long code) {
    return Arrays.stream(values())
        .filter(detail -> detail.code == code)
        .findAny()
        .orElseThrow(() -> new Refusal(Reason.MALFORMED, "unknown kind of detail"));
  }

  public static byte[] valueOfCpm(int thousandths) {
    var out = new WireWriter(10);
    out.writeVarint(thousandths);
    return out.toBytes();
  }

  public static int thousandthsIn(byte[] cpm) {
    return (int) new WireReader(cpm).readVarint();
  }
}
