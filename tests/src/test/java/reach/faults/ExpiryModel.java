package reach.faults;

import java.time.LocalDate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// What a cluster holds once it has expired all that is due, by the manual's rules.
final class ExpiryModel {
  record Pair(String segment, int household) {}

  private final Map<String, Integer> rules = new HashMap<>();

  /// A pair's day means nothing while its segment is under no rule.
  private final Map<Pair, LocalDate> days = new HashMap<>();

  private LocalDate today;

  ExpiryModel(LocalDate today) {
    this.today = today;
  }

  LocalDate today() {
    return today;
  }

  void pass(int count) {
    today = today.plusDays(count);
    sweep();
  }

  boolean hasRule(String prefix, int lifetime) {
    return rules.getOrDefault(prefix, 0) == lifetime;
  }

  void setRule(String prefix, int lifetime) {
    days.replaceAll((pair, day) -> lifetimeOf(pair) == 0 ? today : day);
    rules.compute(prefix, (_, _) -> lifetime == 0 ? null : lifetime);
    sweep();
  }

  boolean isDue(Pair pair, LocalDate day) {
    int lifetime = lifetimeOf(pair);
    return lifetime > 0 && !day.plusDays(lifetime).isAfter(today);
  }

  void add(Pair pair, LocalDate day) {
    days.merge(pair, day, ExpiryModel::later);
  }

  static LocalDate later(LocalDate one, LocalDate other) {
    return one.isAfter(other) ? one : other;
  }

  void remove(Pair pair) {
    days.remove(pair);
  }

  void replace(String segment, Map<Pair, LocalDate> load) {
    days.keySet().removeIf(pair -> pair.segment.equals(segment) && !load.containsKey(pair));
    load.forEach(this::add);
    sweep();
  }

  long reach(List<String> segments) {
    return days.keySet().stream()
        .filter(pair -> segments.contains(pair.segment))
        .mapToInt(Pair::household)
        .distinct()
        .count();
  }

  private void sweep() {
    days.entrySet().removeIf(entry -> isDue(entry.getKey(), entry.getValue()));
  }

  private int lifetimeOf(Pair pair) {
    return rules.keySet().stream()
        .filter(pair.segment::startsWith)
        .max(Comparator.comparingInt(String::length))
        .map(rules::get)
        .orElse(0);
  }
}
