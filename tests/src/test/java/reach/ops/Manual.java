package reach.ops;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Reads the Markdown pages under a folder.
final class Manual {
  private Manual() {}

  /// The links to a file or heading that is not there.
  static List<String> deadLinks(Path root) throws IOException {
    List<String> dead = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        for (String link : matches("]\\((?!https?:)([^)\\s]+)\\)", prose(page))) {
          if (!leadsSomewhere(page, link)) {
            dead.add(root.relativize(page) + ": " + link);
          }
        }
      }
    }
    return dead;
  }

  /// A page's first block of Java.
  static String javaExample(Path page) throws IOException {
    return matches("(?s)```java\n(.*?)```", Files.readString(page)).getFirst();
  }

  private static boolean leadsSomewhere(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target) && (parts.length == 1 || anchors(target).contains(parts[1]));
  }

  private static List<String> anchors(Path page) throws IOException {
    return matches("(?m)^#+ (.*)$", prose(page)).stream()
        .map(title -> title.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String prose(Path page) throws IOException {
    return Files.readString(page).replaceAll("(?s)```.*?```", "");
  }

  private static List<String> matches(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(found -> found.group(1)).toList();
  }
}
