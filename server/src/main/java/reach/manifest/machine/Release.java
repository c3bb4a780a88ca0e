package reach.manifest.machine;

import reach.manifest.Envelope;
import reach.wire.FormatLevel;

/// A release that changed how commands are judged. A log must replay to the state that it first
/// gave, so the rules from before each one stay. A new cluster runs none of those.
///
/// Up to 0.7.0, releases did not run side by side, and each command names its sender's rules. From
/// 0.8.0 on, the cluster's format level decides.
enum Release {
  /// Also the earlier ones.
  V0_5,
  V0_6,
  V0_7,
  V0_8,
  V0_9,
  V0_10;

  /// As far as the command shows it.
  static Release sending(Envelope envelope) {
    return switch (envelope.rules()) {
      case null -> V0_5;
      case Integer rules when rules < 3 -> V0_6;
      default -> V0_7;
    };
  }

  /// Whether the rules that came with this release judge a sender's command at a format level.
  boolean governs(Release sender, int level) {
    return switch (this) {
      case V0_5, V0_6, V0_7 -> sender.compareTo(this) >= 0;
      case V0_8 -> level >= FormatLevel.SECOND;
      case V0_9 -> level >= FormatLevel.THIRD;
      case V0_10 -> level >= FormatLevel.FOURTH;
    };
  }
}
