package reach.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import reach.faults.Event.Call;
import reach.faults.Event.Kind;

/// Asks about the data that changes, so that warm, cold and pinned answers can be compared.
///
/// A question that recurs is *warm*: the shards can answer it from their caches. A new one is
/// *cold*. Each answer is asked for again by its snapshot, at once at every other gateway, and
/// later at any, when the sizes and the caches have moved on.
final class ChangeReader {
  private static final int WARM_QUESTIONS = 12;
  private static final int RECENT_ANSWERS = 30;
  private static final long PIN_MICROS = Duration.ofMinutes(50).toNanos() / 1_000;

  private final Http http;
  private final List<String> urls;
  private final History history;
  private final Crew crew;
  private final Questions questions;
  private final List<Question> warm;
  private final List<Call> answered = new ArrayList<>();

  ChangeReader(Http http, List<String> urls, History history, Crew crew, Dataset data) {
    this.http = http;
    this.urls = urls;
    this.history = history;
    this.crew = crew;
    questions = new Questions(data, false);
    SplittableRandom random = new SplittableRandom(data.seed());
    warm = Stream.generate(() -> questions.draw(random)).limit(WARM_QUESTIONS).toList();
  }

  void compare(SplittableRandom random) throws InterruptedException {
    boolean recurs = random.nextInt(3) > 0;
    askEverywhere(recurs ? warm.get(random.nextInt(warm.size())) : questions.draw(random), random);
  }

  void askForComparison(SplittableRandom random) throws InterruptedException {
    askEverywhere(questions.comparison(random), random);
  }

  private void askEverywhere(Question question, SplittableRandom random)
      throws InterruptedException {
    Call first = ask(Kind.COMPARE, anyUrl(random), question);
    if (!first.reply().ok()) {
      return;
    }
    for (String url : urls) {
      if (!url.equals(first.url())) {
        crew.start(() -> askAgain(url, first));
      }
    }
    Call earlier;
    synchronized (answered) {
      answered.add(first);
      int size = answered.size();
      int span = random.nextInt(4) == 0 ? size : Math.min(size, RECENT_ANSWERS);
      earlier = answered.get(size - 1 - random.nextInt(span));
    }
    if (history.now() - earlier.start() < PIN_MICROS) {
      askAgain(anyUrl(random), earlier);
    }
  }

  void search(SplittableRandom random) throws InterruptedException {
    ask(Kind.SEARCH, anyUrl(random), questions.search(random));
  }

  void countNow(List<String> segments, SplittableRandom random) {
    count(Question.exactCount(segments), random);
  }

  /// A change must be wholly absent from the snapshot before its own, and whole in that.
  void countAround(List<String> segments, long snapshot, SplittableRandom random) {
    count(Question.exactCount(segments).pinned(snapshot - 1), random);
    count(Question.exactCount(segments).pinned(snapshot), random);
  }

  /// Once nothing changes, counts every segment and asks every gateway the warm questions.
  void audit(SplittableRandom random) throws InterruptedException {
    for (Question count : questions.audit()) {
      Recorder.insist(() -> ask(Kind.AUDIT, anyUrl(random), count));
    }
    for (String url : urls) {
      for (Question question : warm) {
        Recorder.insist(() -> ask(Kind.COMPARE, url, question));
      }
    }
  }

  private void count(Question question, SplittableRandom random) {
    String url = anyUrl(random);
    crew.start(() -> ask(Kind.COMPARE, url, question));
  }

  private Call askAgain(String url, Call earlier) throws InterruptedException {
    return ask(Kind.COMPARE, url, earlier.question().pinned(earlier.snapshot()));
  }

  private Call ask(Kind kind, String url, Question question) throws InterruptedException {
    long start = history.now();
    Reply reply = kind == Kind.SEARCH ? http.search(url, question) : http.ask(url, question);
    Call call = new Call(kind, url, start, history.now(), -1, question, reply);
    history.add(new Event.ChangeRead(call));
    return call;
  }

  private String anyUrl(SplittableRandom random) {
    return urls.get(random.nextInt(urls.size()));
  }
}
