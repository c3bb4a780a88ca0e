package reach.manifest.machine;

import static reach.base.Checks.broken;
import static reach.base.Checks.invariant;
import static reach.base.Checks.require;
import static reach.manifest.machine.Release.V0_10;
import static reach.manifest.machine.Release.V0_6;
import static reach.manifest.machine.Release.V0_7;
import static reach.manifest.machine.Release.V0_8;
import static reach.manifest.machine.Release.V0_9;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reach.api.DigestCase;
import reach.api.DigestSettings;
import reach.api.ExpiryRule;
import reach.api.Fence;
import reach.api.HistoryPage;
import reach.base.Reason;
import reach.base.Refusal;
import reach.base.Scope;
import reach.catalog.StateMachine;
import reach.cluster.GroupSet;
import reach.cluster.NodeConfig;
import reach.cluster.Role;
import reach.cluster.VoterSet;
import reach.manifest.Activity;
import reach.manifest.Audit;
import reach.manifest.BackupPlaces;
import reach.manifest.Block;
import reach.manifest.BlockPage;
import reach.manifest.ChangeRequest;
import reach.manifest.ChangeRequest.CloseLoad;
import reach.manifest.ChangeRequest.Fate;
import reach.manifest.ChangeSummary;
import reach.manifest.Command;
import reach.manifest.Envelope;
import reach.manifest.Expiry;
import reach.manifest.History;
import reach.manifest.IdempotencyKey;
import reach.manifest.Layout;
import reach.manifest.LoadContents;
import reach.manifest.ManifestReader.ActiveSpec;
import reach.manifest.Outcome;
import reach.manifest.Progress;
import reach.manifest.Regrouping;
import reach.manifest.Restore;
import reach.manifest.SignOn;
import reach.manifest.SignOn.Former;
import reach.manifest.Skip;
import reach.manifest.Slot;
import reach.manifest.Spool;
import reach.manifest.Spools;
import reach.manifest.Subject;
import reach.manifest.Token;
import reach.manifest.Verdict;
import reach.manifest.View;
import reach.runtime.Versioned;
import reach.runtime.Watermark;
import reach.sketch.SketchSpec;
import reach.wire.FormatLevel;

/// The manifest on one voter. Its readers see committed state only, but possibly old state.
public final class ManifestMachine implements StateMachine {
  /// The manifest at one moment.
  ///
  /// @param boots each node's current boot number
  /// @param log every block that is not truncated
  /// @param householdLimits what each shard node's heap had room for at its last boot
  /// @param levels the newest [reach.wire.FormatLevel] of each node's build at its last boot
  /// @param openLoads their numbers, ascending
  public record State(
      Progress progress,
      Layout layout,
      Map<String, Long> boots,
      BlockPage log,
      Spools spools,
      Map<String, Long> householdLimits,
      Map<String, Integer> levels,
      List<Long> openLoads) {

    /// With no open load.
    public State(
        Progress progress,
        Layout layout,
        Map<String, Long> boots,
        BlockPage log,
        Spools spools,
        Map<String, Long> householdLimits,
        Map<String, Integer> levels) {
      this(progress, layout, boots, log, spools, householdLimits, levels, List.of());
    }

    /// With no spool, and no node's level known.
    public State(
        Progress progress,
        Layout layout,
        Map<String, Long> boots,
        BlockPage log,
        Map<String, Long> householdLimits) {
      this(progress, layout, boots, log, Spools.NONE, householdLimits, Map.of());
    }

    /// With no limit known.
    public State(Progress progress, Layout layout, Map<String, Long> boots, BlockPage log) {
      this(progress, layout, boots, log, Map.of());
    }

    /// See [Spools#floor].
    public long floor(int group) {
      return spools.floor(group, progress.truncated());
    }

    /// Every block that log nodes must keep: the spools' and then the log's.
    public BlockPage kept() {
      return spools.all().isEmpty()
          ? log
          : new BlockPage(
              progress.keptAfter(),
              log.newest(),
              Stream.concat(spools.all().stream().map(Spool::block), log.blocks().stream())
                  .toList(),
              Stream.concat(spools.all().stream().map(Spool::last), log.slots().stream()).toList());
    }
  }

  /// What a command gives, beside the state after it.
  ///
  /// @param found goes into the [Outcome]'s field of its type
  private record Result(long number, List<Verdict> verdicts, @Nullable Object found) {
    static final Result NONE = of(0);

    private record Signs(List<String> all) {}

    static Result of(long number) {
      return new Result(number, List.of(), null);
    }

    static Result finding(@Nullable Object found) {
      return new Result(0, List.of(), found);
    }

    <T> @Nullable T foundAs(Class<T> type) {
      return type.isInstance(found) ? type.cast(found) : null;
    }
  }

  /// Eleven years of hourly ones, in a few megabytes. A forgotten one passes for a roll-back.
  private static final int REMEMBERED_BACKUPS = 100_000;

  private static final int REMEMBERED_FOLDERS = 1_000;

  private final Watermark committed = new Watermark(0);
  private final InstantSource clock;
  private Layout layout;
  private Timeline timeline;
  private BlockLog log = new BlockLog();
  private RequestTables requests = new RequestTables();
  private TreeMap<String, Long> boots = new TreeMap<>();
  private TreeMap<String, Command.BootRequest> grantedBoots = new TreeMap<>();
  private TreeMap<String, Long> householdLimits = new TreeMap<>();
  private TreeMap<String, Integer> levels = new TreeMap<>();
  private FeedSigns feeds = new FeedSigns(List.of());
  private ChangeHistory changes = new ChangeHistory();
  private long epoch;
  private long unusedThrough;
  private long describedAt;
  private @Nullable Long thirdLevelAfter;
  private Expiry expiry = Expiry.NONE;
  private @Nullable Integer pinSeconds;

  /// That of the latest [Command.EndTokens].
  private @Nullable Long tokensEndedMillis;

  /// The last setting while sign-on is off, from level 10 on.
  private @Nullable SignOn endedSignOn;

  /// The blocks that changed only settings, while the cluster had nothing else.
  private long settingsAlone;

  /// The one that is forgotten first comes first.
  private SequencedSet<Long> backedUp = new TreeSet<>();

  /// The one that was noted last comes last.
  private LinkedHashSet<String> backupFolders = new LinkedHashSet<>();

  private BackupPlaces backupPlaces = BackupPlaces.NONE;

  /// That of the command in hand.
  private long era;

  /// That of the command in hand.
  private Release sentBy = V0_7;

  private volatile @Nullable History history;

  public ManifestMachine(NodeConfig config) {
    this(config, SketchSpec.DEFAULT);
  }

  /// @param clock tells a leader the time of changes, and which tokens have expired. Applying a
  ///   command never reads it.
  public ManifestMachine(NodeConfig config, InstantSource clock) {
    this(config, SketchSpec.DEFAULT, clock);
  }

  /// @param spec governs until the history is founded
  ManifestMachine(NodeConfig config, SketchSpec spec) {
    this(config, spec, InstantSource.system());
  }

  private ManifestMachine(NodeConfig config, SketchSpec spec, InstantSource clock) {
    this.clock = clock;
    layout = Layout.first(config);
    timeline = new Timeline(0, 0, List.of(), List.of(new ActiveSpec(1, 0, spec)));
  }

  @Override
  public void check(byte[] command) {
    var _ = decode(command);
  }

  @Override
  public boolean isRead(byte[] command) {
    Envelope envelope = decode(command);
    return envelope.command() instanceof Command.Query && envelope.request() == null;
  }

  @Override
  public long blockBytes(byte[] command) {
    return decode(command).command() instanceof Command.Commit commit ? commit.block().bytes() : 0;
  }

  @Override
  public Set<String> historiesIn(Optional<byte[]> checkpoint, List<byte[]> commands) {
    var ids = new TreeSet<String>();
    checkpoint
        .map(saved -> ManifestCheckpoint.read(saved).fields().history())
        .ifPresent(
            saved -> {
              ids.add(saved.id());
              saved.ancestors().forEach(ancestor -> ids.add(ancestor.id()));
            });
    for (byte[] command : commands) {
      try {
        switch (decode(command).command()) {
          case Command.Found found -> ids.add(found.history());
          case Command.Fork fork -> ids.add(fork.history());
          default -> {}
        }
      } catch (Refusal _) {
        // Applying it deals with that.
      }
    }
    return ids;
  }

  @Override
  public synchronized List<byte[]> preface() {
    Instant now = clock.instant();
    long ended =
        layout.view().tokens().stream()
            .filter(token -> token.hasExpiredAt(now))
            .mapToLong(Token::endMillis)
            .max()
            .orElse(0);
    var commands = new ArrayList<Command>();
    if (since(V0_8) && ended != Objects.requireNonNullElse(tokensEndedMillis, 0L)) {
      commands.add(new Command.EndTokens(ended));
    }
    if (since(V0_9)) {
      commands.add(new Command.Stamp(now.toEpochMilli()));
    }
    return commands.stream()
        .map(command -> Versioned.write(new Envelope(Long.MAX_VALUE, command)))
        .toList();
  }

  @Override
  public synchronized void enter(long committing) {
    era = committing;
  }

  @Override
  public synchronized byte[] apply(byte[] command) {
    Envelope envelope;
    try {
      envelope = decode(command);
    } catch (Refusal unreadable) {
      throw broken(
          "this build cannot read a committed command; run the newest build: "
              + unreadable.detail());
    }
    sentBy = Release.sending(envelope);
    Progress before = progress();
    long viewBefore = layout.view().version();
    try {
      ChangeRequest asked = envelope.request();
      Result result = asked == null ? applyUnasked(envelope) : applyOnce(envelope, asked);
      if (!since(V0_7)) {
        inheritDigests();
      }
      invariant(
          progress().includes(before) && layout.view().version() >= viewBefore,
          "a command took the manifest back");
      checkInvariants();
      if (!(envelope.command() instanceof Command.Query)) {
        changes.noteNewest(log.snapshot(), timeline.horizon(), since(V0_10));
      }
      committed.raise(log.snapshot());
      return outcome(null, "", result, envelope.viewVersion());
    } catch (Refusal refusal) {
      invariant(
          progress().equals(before) && layout.view().version() == viewBefore,
          "a refused command changed the manifest");
      return outcome(refusal.reason(), refusal.detail(), Result.NONE, envelope.viewVersion());
    }
  }

  /// Keeps the settings of digests in step with what an earlier release has stored. Voters replay
  /// its commands from different checkpoints, so they follow from the state alone.
  private void inheritDigests() {
    // Only a cluster that has unused numbers has noted the case of digests from its first change.
    DigestCase ofOthers = unusedThrough > 0 ? DigestCase.ONLY_LOWER : DigestCase.UNKNOWN;
    requests.digests().adopt(requests.cases().asSettings(isEmpty() ? DigestCase.LOWER : ofOthers));
  }

  /// Each spec after the first made one snapshot, as did each setting. Any other came from a
  /// change.
  private boolean isEmpty() {
    return log.snapshot() - log.skipped() - settingsAlone < newestSpec().number();
  }

  /// Whether the rules that came with this release are in force.
  private boolean since(Release release) {
    return release.governs(sentBy, layout.view().level());
  }

  /// Blocks had no eras before 0.6.0.
  private long blockEra() {
    return since(V0_6) ? era : 0;
  }

  private void record(ChangeHistory.Sender sender, ChangeSummary summary) {
    if (since(V0_9)) {
      changes.add(sender, summary, log.snapshot());
    }
  }

  /// A restore's erasures are not noted.
  private boolean mayHaveErased() {
    return requests.erasures().any() || layout.view().restore() != null;
  }

  /// Whether no digest can be erased in one form alone, or stored in a Base64 that was not noted.
  private boolean canConvertDigests() {
    return since(V0_9)
        && !mayHaveErased()
        && (isEmpty() || DigestTable.hasNotedAllBase64(history, layout.view(), timeline));
  }

  private void checkInvariants() {
    invariant(
        timeline.horizon() <= log.snapshot(),
        "the oldest snapshot that can be pinned is not committed");
    invariant(
        timeline.specs().getFirst().sinceSnapshot() <= timeline.horizon(),
        "a snapshot that can be pinned has no spec");
    invariant(
        newestSpec().sinceSnapshot() <= log.snapshot(),
        "the newest spec begins after the newest snapshot");
  }

  private static Envelope decode(byte[] command) {
    Envelope envelope = Versioned.read(command, Envelope.class);
    Nulls.refuse(envelope, "envelope");
    return envelope;
  }

  private byte[] outcome(@Nullable Reason refused, String detail, Result result, long senderView) {
    View newer = layout.view().version() > senderView ? layout.view() : null;
    return Versioned.write(
        new Outcome(
            refused,
            detail,
            result.number(),
            result.verdicts(),
            result.foundAs(LoadContents.class),
            result.foundAs(DigestSettings.class),
            result.foundAs(Expiry.class),
            result.found() instanceof Result.Signs(var signs) ? signs : null,
            result.foundAs(BackupPlaces.class),
            result.foundAs(Spool.class),
            result.foundAs(HistoryPage.class),
            result.foundAs(Activity.class),
            progress(),
            timeline.specs(),
            unusedThrough,
            describedAt,
            thirdLevelAfter,
            newer));
  }

  /// Changes a setting for a client. A copy of a request that has succeeded is refused here, and
  /// learns of that success when it settles its refusal.
  private Result applyOnce(Envelope envelope, ChangeRequest asked) {
    long number =
        switch (envelope.command()) {
          case Command.ActivateSpec activate -> activate.number();
          case Command.AddToken add -> add.viewVersion() + 1;
          case Command.RaiseLevel raise -> raise.level();
          case Command.ChangeVoters _, Command.Forget _ -> 1;
          case Command.RevokeToken _, Command.SetDraining _, Command.SetDigestCase _ -> 1;
          case Command.SetDigestForm _, Command.SetSignOn _ -> 1;
          case Command.BeginRegrouping _, Command.CancelRegrouping _ -> 1;
          case Command.SetDate _, Command.ForgetBackupPlace _ -> since(V0_10) ? 1 : 0;
          default -> 0;
        };
    require(number > 0 && number < 1 << 30 && asked.effect() == null, "this is no setting");
    if (requests.judge(List.of(asked), timeline.timeMillis(), true).getFirst().orRefuse() > 0) {
      throw new Refusal(Reason.CONFLICT, "this request has taken effect already");
    }
    var _ = judgeBearer(asked).orRefuse();
    // A token may revoke itself.
    Result result = applySetting(envelope, ChangeHistory.Sender.of(asked, layout.view()));
    requests.addSetting(asked, (int) number, log.snapshot(), timeline.timeMillis());
    return result;
  }

  /// The cluster changes a few settings by itself, such as the spec for a new solver.
  private Result applyUnasked(Envelope envelope) {
    return switch (envelope.command()) {
      case Command.ActivateSpec _,
          Command.RaiseLevel _,
          Command.RevokeToken _,
          Command.BeginRegrouping _,
          Command.SwitchGroups _,
          Command.AdoptGroups _,
          Command.CancelRegrouping _ ->
          applySetting(envelope, ChangeHistory.Sender.CLUSTER);
      default -> applyAlone(envelope);
    };
  }

  private Result applySetting(Envelope envelope, ChangeHistory.Sender sender) {
    List<Object> before = settings();
    BackupPlaces places = backupPlaces;
    Result result = applyAlone(envelope);
    if (!settings().equals(before)) {
      record(sender, Summaries.ofSetting(envelope.command(), places));
    }
    return result;
  }

  /// Differs once any setting has changed.
  private List<Object> settings() {
    return List.of(
        layout.view().version(),
        log.snapshot(),
        requests.digests().settings(),
        expiry.today(),
        backupPlaces);
  }

  /// Applies the command, and leaves aside the request that it may serve.
  private Result applyAlone(Envelope envelope) {
    switch (envelope.command()) {
      case Command.Read() -> {
        return Result.of(requests.fences().mark());
      }
      case Command.FindSlot(Slot slot) -> {
        return Result.of(log.has(slot) ? 1 : 0);
      }
      case Command.Refuse(IdempotencyKey key, Reason reason) -> {
        Verdict earlier = requests.refuse(key, reason, log.snapshot(), timeline.timeMillis());
        return new Result(0, List.of(earlier), null);
      }
      case Command.FindKey(var candidates) -> {
        return Result.of(
            1 + candidates.stream().map(requests.keys()::remembers).toList().indexOf(true));
      }
      case Command.BarSettings() -> requests.barSettings();
      case Command.NoteFigure(IdempotencyKey key, long figure) -> {
        return Result.of(requests.keys().note(key, figure));
      }
      case Command.Commit(Block block, var asked, var writtenOn, var writtenIn, var attempt) -> {
        boolean misplaced = isMisplaced(block, writtenOn, writtenIn);
        return commit(block, attempt, asked == null ? List.of() : asked, misplaced);
      }
      case Command.Judge(ChangeRequest request) -> {
        return judge(request);
      }
      case Command.Queue(var waiters) -> {
        long mark = requests.fences().mark();
        return new Result(mark, requests.queue(waiters, timeline.timeMillis()), null);
      }
      case Command.MarkPurged(long decidedOn, long through) -> {
        expectEpoch(decidedOn);
        require(through <= log.snapshot(), "cannot purge past the newest snapshot");
        requests.erasures().markPurged(through);
      }
      case Command.ReadExpiry(long known) -> {
        return Result.finding(expiry.fingerprint() == known ? null : expiry);
      }
      case Command.SetDate(int from, int to) -> {
        if (from == expiry.today() && to != from) {
          expiry = expiry.on(to, timeline.timeMillis());
        }
      }
      case Command.RestoreExpiry(long origin, var rules) -> {
        var _ = restoreAt(origin);
        expiry = expiry.under(rules).on(expiry.today(), timeline.timeMillis());
      }
      case Command.ReadPinPeriod() -> {
        return Result.of(Objects.requireNonNullElse(pinSeconds, 0));
      }
      case Command.ReadDigests() -> {
        return new Result(mayHaveErased() ? 0 : 1, List.of(), requests.digests().settings());
      }
      case Command.SetDigestCase(var setting, var replacing) ->
          requests
              .digests()
              .set(
                  setting.length(),
                  setting.letterCase(),
                  replacing,
                  since(V0_8) && mayHaveErased(),
                  layout.view().level());
      case Command.SetDigestForm set ->
          requests.digests().setForm(set, layout.view().level(), mayHaveErased(), isEmpty());
      case Command.RestoreDigests(long origin, DigestSettings settings) -> {
        var _ = restoreAt(origin);
        requests.digests().adopt(settings);
      }
      case Command.MatchCases(long bits, boolean adds) -> {
        if (adds) {
          requests.cases().settle(bits);
        }
      }
      case Command.GuessCase(long bits, boolean guesses) -> {
        // Only a cluster that an earlier release began, or that was restored, has no unused
        // numbers.
        if (guesses && log.snapshot() > 0 && unusedThrough == 0) {
          requests.cases().guess(bits, log.snapshot());
        }
      }
      case Command.ReadLastErasure() -> {
        return Result.of(requests.erasures().newest());
      }
      case Command.NoteFeed(String feed, var prefixes, var signs) ->
          feeds.note(feed, prefixes, signs);
      case Command.ReadFeed(String feed, var prefixes) -> {
        var reader = new Scope(prefixes);
        int withheld = feeds.withholds(feed, reader) ? 1 : 0;
        return new Result(withheld, List.of(), new Result.Signs(feeds.of(feed, reader)));
      }
      case Command.ReadPurged() -> {
        return Result.of(requests.erasures().purgedThrough());
      }
      case Command.ActivateSpec(int number, SketchSpec spec) -> {
        return Result.of(activate(number, spec));
      }
      case Command.Tick(long from, long to, int configured) -> {
        if (from == timeline.timeMillis() && to > from) {
          timeline = timeline.tick(to, log.snapshot(), pinSecondsNow(configured), heldSnapshot());
          log.advanceTime(to);
          requests.advanceTime(to);
        }
      }
      case Command.EndTokens(long through) -> tokensEndedMillis = through;
      case Command.Stamp(long wallMillis) -> changes.stamp(wallMillis, since(V0_10));
      case Command.ReadHistory asked -> {
        return Result.finding(changes.page(asked));
      }
      case Command.FindSnapshot(long wallMillis) -> {
        return Result.of(changes.times().pinnableAt(wallMillis, timeline.horizon()));
      }
      case Command.ReadActivity() -> {
        return Result.finding(changes.activity());
      }
      case Command.Boot boot -> {
        return Result.of(boot(boot));
      }
      case Command.RaiseLevel(int level) -> {
        raiseLevel(level);
        if (canConvertDigests()) {
          requests.digests().convertFromNowOn(/* onlyListed= */ since(V0_10) && !isEmpty());
        }
      }
      case Command.Truncate(long decidedOn, long through) -> {
        expectEpoch(decidedOn);
        log.truncate(through);
      }
      case Command.BeginSpool() -> {
        require(since(V0_9), "spools need format level 9");
        log.spools().begin(timeline.timeMillis());
      }
      case Command.CommitSpool spool -> commitSpool(spool);
      case Command.FindSpool(int group, long after) -> {
        Spool spool = log.spools().following(group, after).orElse(null);
        return new Result(log.floor(group), List.of(), spool);
      }
      case Command.Place(long decidedOn, var moves) -> {
        expectEpoch(decidedOn);
        change(ViewChanges.place(layout, moves));
        epoch++;
      }
      case Command.BeginRegrouping begin -> regroup(RegroupingChanges.begin(layout, begin));
      case Command.BuildGroups(int serial) ->
          RegroupingChanges.underWay(layout, serial)
              .filter(regrouping -> regrouping.base() == null)
              .ifPresent(regrouping -> build(regrouping.target()));
      case Command.SwitchGroups(long decidedOn, int serial) -> {
        expectEpoch(decidedOn);
        regroup(RegroupingChanges.switching(layout, serial, log.snapshot(), timeline.horizon()));
      }
      case Command.CancelRegrouping(int serial, var failure) ->
          regroup(RegroupingChanges.cancel(layout, serial, failure, timeline.horizon()));
      case Command.AdoptGroups(long decidedOn, int serial) -> {
        require(since(V0_10), "adopting groups needs format level 10");
        expectEpoch(decidedOn);
        regroup(RegroupingChanges.adopt(layout, serial, timeline.horizon()));
      }
      case Command.DropGroups(int serial) ->
          regroup(RegroupingChanges.drop(layout, serial, timeline.horizon()));
      case Command.AddHolders(var holders) -> {
        holders.forEach(holder -> log.addHolder(holder.snapshot(), holder.node()));
        if (since(V0_8)) {
          epoch++;
        }
      }
      case Command.ReleaseBlocks(long decidedOn, String node, long through) -> {
        expectEpoch(decidedOn);
        log.release(node, through);
        epoch++;
      }
      case Command.ChangeVoters(long decidedOn, var add, var remove) ->
          changeVoters(decidedOn, add, remove);
      case Command.StepVoters(long version) -> {
        if (version == layout.voters().version()) {
          change(layout.view().withVoters(layout.voters().stepped()));
        }
      }
      case Command.EndNotice(long version) -> change(Notices.end(layout.view(), version));
      case Command.SeatVoters(VoterSet voters) -> change(VoterChanges.seating(layout, voters));
      case Command.BeginWith(var added, var gone) -> {
        if (history == null) {
          change(ViewChanges.beginWith(layout, added, gone));
        }
      }
      case Command.Forget(String node, var decidedOn) -> forget(decidedOn, node);
      case Command.Drain(String node) -> change(ViewChanges.drain(layout, node));
      case Command.SetDraining(long decidedOn, String node, boolean draining) -> {
        View next = ViewChanges.setDraining(layout, decidedOn, node, draining);
        change(since(V0_6) && !draining ? next.barringEarlierBlocks() : next);
      }
      case Command.AddToken(long decidedOn, Token token) ->
          change(ViewChanges.addToken(layout.view(), decidedOn, token));
      case Command.RevokeToken(Token token) -> {
        if (layout.view().tokens().contains(token)) {
          changes.forgetWriter(token.name());
        }
        change(ViewChanges.revokeToken(layout.view(), token));
      }
      case Command.SetSignOn(long decidedOn, var signOn) -> setSignOn(decidedOn, signOn);
      case Command.NoteIssuer noted -> change(ViewChanges.noteIssuer(layout.view(), noted));
      case Command.NoteBackup(long snapshot) -> {
        if (since(V0_8) && backedUp instanceof TreeSet<Long>) {
          backedUp = new LinkedHashSet<>(backedUp);
        }
        backedUp.add(snapshot);
        if (backedUp.size() > REMEMBERED_BACKUPS) {
          backedUp.removeFirst();
        }
      }
      case Command.FindBackup(long snapshot) -> {
        return Result.of(backedUp.contains(snapshot) ? 1 : 0);
      }
      case Command.NoteBackupFolders(var noted, var forgotten) -> {
        forgotten.forEach(backupFolders::remove);
        noted.forEach(backupFolders::addLast);
        while (backupFolders.size() > REMEMBERED_FOLDERS) {
          backupFolders.removeFirst();
        }
      }
      case Command.FindBackupFolder(var candidates) -> {
        return Result.of(
            1 + candidates.stream().map(backupFolders::contains).toList().indexOf(true));
      }
      case Command.ReadBackupPlaces() -> {
        return Result.finding(backupPlaces);
      }
      case Command.NoteBackupPlace(var place) -> {
        backupPlaces = backupPlaces.afterBackup(place);
        changes.noteBackup();
      }
      case Command.NoteErasuresSaved(long run, var saved) ->
          backupPlaces = backupPlaces.afterSaving(run, saved);
      case Command.ForgetBackupPlace(long run) -> backupPlaces = backupPlaces.forgetting(run);
      case Command.BeginRestore begin -> beginRestore(begin);
      case Command.AdvanceRestore(long origin, int group) ->
          change(layout.view().withRestore(restoreAt(origin).withLoaded(group)));
      case Command.FindAncestor(String cluster) -> {
        return Result.of(history().filter(known -> known.named(cluster)).isPresent() ? 1 : 0);
      }
      case Command.FinishRestore(long origin, var restoredPin) -> {
        change(layout.view().withRestore(restoreAt(origin).finishedAt(log.snapshot())));
        pinSeconds = pinSeconds == null ? restoredPin : pinSeconds;
        timeline = timeline.from(log.snapshot(), newestSpec());
        barEarlierFences();
        record(ChangeHistory.Sender.CLUSTER, new ChangeSummary("restore", null));
      }
      case Command.Found(String id, var spec, var level) -> {
        if (history == null) {
          found(id, spec);
          change(ViewChanges.atLeastAt(layout.view(), Objects.requireNonNullElse(level, 0)));
          thirdLevelAfter = since(V0_9) ? 0L : null;
          if (canConvertDigests()) {
            requests.digests().convertFromTheStart();
          }
          barEarlierFences();
        }
      }
      case Command.RecordLoss(long lost) ->
          recordLoss(() -> change(ViewChanges.recordLoss(layout.view(), lost)));
      case Command.Fork(String id, var knownVoters) -> {
        if (history().filter(known -> known.includes(id)).isEmpty()) {
          // No node vouches in a history before it has read its view, and the former may be gone.
          change(Notices.end(layout.view(), layout.view().version()));
        }
        recordLoss(() -> history = found(id, null).fork(id, log.snapshot()));
        change(VoterChanges.outranking(layout, Objects.requireNonNullElse(knownVoters, 0L)));
      }
    }
    return Result.NONE;
  }

  private long boot(Command.Boot boot) {
    change(ViewChanges.join(layout, boot.member()));
    String node = boot.member().name();
    Command.BootRequest request = boot.request();
    if (request == null || !request.isCoveredBy(grantedBoots.get(node))) {
      boots.put(node, ++epoch);
      grantedBoots.compute(node, (_, _) -> request);
      householdLimits.compute(node, (_, _) -> boot.householdLimit());
      levels.compute(node, (_, _) -> boot.level());
    }
    return boots.getOrDefault(node, 0L);
  }

  /// From level 10 on, a subject's keys and loads outlast every change of the setting.
  private void setSignOn(long decidedOn, @Nullable SignOn wanted) {
    SignOn latest = layout.view().signOn() == null ? endedSignOn : layout.view().signOn();
    SignOn next = wanted;
    if (since(V0_10) && wanted != null) {
      SignOn first = Objects.requireNonNullElse(latest, wanted);
      next = wanted.owning(first.salt(), Objects.requireNonNullElse(first.former(), Former.NONE));
    }
    change(ViewChanges.setSignOn(layout.view(), decidedOn, next));
    endedSignOn = since(V0_10) && next == null ? latest : null;
  }

  /// A truncation or a move that was decided for other sets must not take effect.
  private void regroup(View next) {
    if (next.version() != layout.view().version()) {
      change(next);
      epoch++;
    }
  }

  /// The base is a snapshot of its own, so a catalog that loses this command finds the set's
  /// replicas stray, and never takes them for those of a later set.
  private void build(GroupSet target) {
    List<Long> loads = requests.loads().numbers();
    if (!loads.isEmpty() && loads.getFirst() < log.floor(target.first())) {
      throw new Refusal(Reason.STALE, "the log has dropped the start of an open load");
    }
    long before = log.snapshot();
    // A replica is filled under the numbers below its base, of which an old cluster has too few.
    if (before == 0) {
      skipIfFirst();
    } else if (before < Skip.SHORTEST) {
      skip(era);
    }
    if (log.snapshot() == before) {
      settingsAlone += isEmpty() ? 1 : 0;
      var _ = log.appendEmpty(era);
    }
    long loadsAfter = loads.isEmpty() ? log.snapshot() : loads.getFirst();
    var based = new Regrouping(target, new Slot(log.snapshot(), era), loadsAfter);
    regroup(RegroupingChanges.building(layout, based));
  }

  /// The newest that the horizon may be.
  private long heldSnapshot() {
    Regrouping regrouping = layout.sets().regrouping();
    return regrouping == null
            || regrouping.base() == null
            || regrouping.isInterrupted(timeline.horizon())
        ? Long.MAX_VALUE
        : regrouping.base().snapshot();
  }

  private void changeVoters(long decidedOn, @Nullable String add, @Nullable String remove) {
    if (decidedOn != layout.voters().version()) {
      throw new Refusal(Reason.STALE, "the voters have changed meanwhile");
    }
    VoterSet next = VoterChanges.begin(layout, add, remove);
    if (!next.equals(layout.voters())) {
      change(layout.view().withVoters(next));
    }
  }

  private void forget(@Nullable Long decidedOn, String node) {
    View next = ViewChanges.forget(layout, decidedOn, node);
    if (next.placements().stream().anyMatch(placement -> placement.keepers().contains(node))
        || log.namesHolder(node)) {
      throw ViewChanges.notDrained(node);
    }
    change(next);
  }

  /// A node counts as drained once no committed block names it, and may then have been emptied.
  private boolean isMisplaced(Block block, @Nullable Long writtenOn, @Nullable Long writtenIn) {
    return (since(V0_6) && block.holders().stream().anyMatch(layout::isDraining))
        || (writtenOn != null && layout.view().barsBlocksOf(writtenOn))
        || (writtenIn != null && hasBootedSince(block.holders(), writtenIn))
        || (since(V0_9) && !layout.spansQuorum(Role.LOG, block.holders()));
  }

  private void commitSpool(Command.CommitSpool spool) {
    if (layout.view().hasChangedBeyondTokensSince(spool.viewVersion())
        || hasBootedSince(List.copyOf(boots.keySet()), spool.epoch())) {
      throw new Refusal(Reason.STALE, "a node restarted or a group moved meanwhile");
    }
    if (isMisplaced(spool.block(), spool.viewVersion(), spool.epoch())) {
      throw new Refusal(Reason.STALE, "the spool is on the wrong log nodes");
    }
    log.spool(spool.after(), spool.through(), spool.groups(), spool.block());
  }

  private boolean hasBootedSince(List<String> nodes, long earlierEpoch) {
    return nodes.stream().anyMatch(node -> boots.getOrDefault(node, 0L) > earlierEpoch);
  }

  /// A repeat of a rejected commit judges its requests afresh, so their verdicts need not be kept.
  private Result commit(
      Block block, @Nullable Long attempt, List<ChangeRequest> asked, boolean misplaced) {
    long now = timeline.timeMillis();
    require(block.id().bornMillis() <= now, "a block from the future");
    OptionalLong earlier = log.earlierFate(block, attempt);
    if (earlier.isPresent() && earlier.getAsLong() != BlockLog.REJECTED) {
      return Result.of(earlier.getAsLong());
    }
    Restore restore = layout.view().restore();
    Restore.admit(restore, asked);
    if (restore != null && since(V0_8)) {
      restore.admitAfterCount(asked);
    }
    List<Verdict> verdicts = new ArrayList<>(requests.judge(asked, now, since(V0_6)));
    for (int i = 0; i < verdicts.size(); i++) {
      if (verdicts.get(i).equals(Verdict.NEW)) {
        verdicts.set(i, expiry.judge(asked.get(i), requests.loads()::rowsOf));
      }
      if (verdicts.get(i).equals(Verdict.NEW)) {
        verdicts.set(i, judgeBearer(asked.get(i)));
      }
      if (verdicts.get(i).equals(Verdict.NEW) && since(V0_10)) {
        verdicts.set(i, requests.digests().judgeForms(asked.get(i)));
      }
    }
    if (earlier.isPresent() || misplaced || !verdicts.stream().allMatch(Verdict.NEW::equals)) {
      log.reject(block, attempt);
      return new Result(BlockLog.REJECTED, verdicts, null);
    }
    if (since(V0_8) && isEmpty() && Restore.leavesRoom(asked)) {
      settingsAlone++;
    }
    long before = log.snapshot();
    skipIfFirst();
    long snapshot = log.commit(block, blockEra());
    asked.forEach(request -> requests.add(request, snapshot, now));
    for (ChangeRequest request : asked) {
      if ((restore == null || restore.whole()) && !repeatsASetting(request)) {
        recordCommitted(request, before);
      }
      expiry = expiry.after(request, now);
      if (request.effect() instanceof ChangeRequest.SetPinPeriod(int seconds)) {
        pinSeconds = seconds;
      }
      if (request.effect() instanceof ChangeRequest.Erase && since(V0_9)) {
        backupPlaces = backupPlaces.afterErasure(snapshot);
      }
    }
    describedAt = asked.stream().anyMatch(ChangeRequest::changesDetails) ? snapshot : describedAt;
    return Result.of(snapshot);
  }

  /// Whether it sets a rule of expiry or the pin period to what it is. Below level 10 none counts
  /// so.
  private boolean repeatsASetting(ChangeRequest request) {
    return since(V0_10)
        && switch (request.effect()) {
          case ChangeRequest.SetRule(ExpiryRule rule) ->
              expiry.rulesWith(rule).equals(expiry.rules());
          case ChangeRequest.SetPinPeriod(int seconds) -> Objects.equals(pinSeconds, seconds);
          case null, default -> false;
        };
  }

  private void recordCommitted(ChangeRequest request, long before) {
    ChangeSummary summary = Summaries.of(request).orElse(null);
    if (summary == null || !since(V0_9)) {
      return;
    }
    Fence fence = request.fence();
    var origin = new ChangeHistory.Origin(before, fence == null ? null : fence.sender());
    changes.add(
        ChangeHistory.Sender.of(request, layout.view()),
        summary,
        log.snapshot(),
        since(V0_10) && summary.canBeReverted() ? origin : null);
  }

  /// A gateway's own check may be long past, if it was paused or its command was held up.
  private Verdict judgeBearer(ChangeRequest request) {
    Subject subject = request.subject();
    if (subject != null) {
      SignOn signOn = layout.view().signOn();
      return signOn != null && signOn.allows(subject) && subject.endMillis() > changes.wallMillis()
          ? Verdict.NEW
          : Verdict.refuse(Reason.UNAUTHENTICATED, "the JWT has expired, or its grant has ended");
    }
    String bearer = request.bearer();
    long ended = Objects.requireNonNullElse(tokensEndedMillis, 0L);
    return bearer == null
            || layout.view().tokens().stream()
                .anyMatch(token -> token.sha256().equals(bearer) && token.endMillis() > ended)
        ? Verdict.NEW
        : Verdict.refuse(Reason.UNAUTHENTICATED, "the token is revoked, or has expired");
  }

  private Result judge(ChangeRequest request) {
    LoadContents load =
        request.effect() instanceof ChangeRequest.CloseLoad closing
            ? requests
                .loads()
                .contents(closing.load())
                .map(open -> open.with(requests.digests().sampleOf(closing.load())))
                .orElse(null)
            : null;
    Verdict verdict = requests.judgeAlone(request, 1, timeline.timeMillis());
    return new Result(requests.fences().mark(), List.of(verdict), load);
  }

  /// The first spec comes from the log, so that a build with other defaults replays it alike.
  private History found(String id, @Nullable SketchSpec spec) {
    History founded = history;
    if (founded == null) {
      founded = new History(id, List.of());
      timeline = timeline.begunWith(spec == null ? Timeline.FIRST_RELEASED_SPEC : spec);
      history = founded;
    }
    return founded;
  }

  /// The third level begins with a snapshot under the same spec, so that its answers apply at once
  /// and solvers notice it in the stream. An empty cluster stays at snapshot 0.
  private void raiseLevel(int level) {
    View raised = ViewChanges.raiseLevel(layout, level, levels);
    if (level >= FormatLevel.THIRD && thirdLevelAfter == null) {
      long last = log.snapshot();
      if (last > 0) {
        var _ = activate(newestSpec().number() + 1, newestSpec().spec());
      }
      thirdLevelAfter = last;
      raised = raised.barringEarlierBlocks();
    }
    SignOn signOn = raised.signOn();
    if (level >= FormatLevel.FOURTH && signOn != null && signOn.former() == null) {
      var former = new Former(signOn.grants(), timeline.timeMillis() + KeyTable.USUAL_MILLIS);
      raised = raised.withSignOn(signOn.owning(signOn.salt(), former));
    }
    change(raised);
  }

  /// The spec begins with an empty snapshot. Solvers rely on that to notice it in the stream.
  private long activate(int number, SketchSpec spec) {
    for (ActiveSpec active : timeline.specs()) {
      if (active.number() == number && active.spec().equals(spec)) {
        return active.sinceSnapshot();
      }
    }
    if (number != timeline.specs().getLast().number() + 1) {
      throw new Refusal(Reason.STALE, "another rollout took spec number " + number);
    }
    skipIfFirst();
    var next = new ActiveSpec(number, log.snapshot() + 1, spec);
    timeline = since(V0_8) ? timeline.withKeepingPins(next) : timeline.with(next, since(V0_6));
    return log.appendEmpty(blockEra());
  }

  private void beginRestore(Command.BeginRestore begin) {
    Restore known = layout.view().restore();
    boolean underWay = known != null && !known.whole();
    if (known != null
        && known.backup().equals(begin.backup())
        && (underWay || known.wholeAt() == log.snapshot())) {
      return;
    }
    if (!underWay && !isEmpty()) {
      throw new Refusal(
          Reason.CONFLICT, "the cluster is not empty; a backup is restored into a new one");
    }
    if (layout.sets().regrouping() != null) {
      throw new Refusal(Reason.CONFLICT, "the cluster is being regrouped; let that end first");
    }
    if (begin.viewVersion() != layout.view().version()) {
      throw new Refusal(Reason.STALE, "another restore may have begun");
    }
    long floor = since(V0_7) ? Restore.floorFor(begin.snapshot()) : begin.snapshot();
    Restore restore = Restore.begun(begin.backup(), Math.max(floor, log.snapshot()));
    long origin = restore.origin();
    log.restartAt(origin);
    expiry = expiry.under(List.of());
    // A backup of the cluster while it was empty is none of what it will hold.
    backupPlaces = BackupPlaces.NONE;
    // The backup's cluster may have used them.
    unusedThrough = 0;
    timeline = timeline.from(origin, new ActiveSpec(begin.specNumber(), origin, begin.spec()));
    change(layout.view().withRestore(restore));
    skip(era);
  }

  /// A loss that is news renames the cluster, and ends every pin, also those that name no cluster.
  private void recordLoss(Runnable noting) {
    Optional<String> before = clusterName();
    noting.run();
    if (clusterName().equals(before)) {
      return;
    }
    barEarlierFences();
    if (since(V0_6) && log.snapshot() > 0) {
      skip(era);
      timeline = timeline.from(log.snapshot(), newestSpec());
    }
    record(ChangeHistory.Sender.CLUSTER, new ChangeSummary("loss", null));
    Regrouping regrouping = layout.sets().regrouping();
    // From level 10 on, the leader ends one that has a base, once it knows which set is whole.
    if (regrouping != null && !(since(V0_10) && regrouping.isInterrupted(timeline.horizon()))) {
      var cancel = Command.CancelRegrouping.afterALoss(layout.sets().lastSerial());
      applySetting(new Envelope(0, cancel), ChangeHistory.Sender.CLUSTER);
    }
  }

  /// An empty cluster stays at snapshot 0, which is the same in all. Its first number comes from
  /// its name alone, so that a place of backups can tell by the numbers that it has gone back.
  private void skipIfFirst() {
    if (log.snapshot() == 0) {
      skip(0);
      unusedThrough = Math.max(0, log.snapshot() - Skip.RUN_UP);
    }
  }

  private void skip(long salt) {
    if (since(V0_6)) {
      clusterName()
          .ifPresent(name -> log.skipTo(new Slot(Skip.from(log.snapshot(), name, salt), era)));
    }
  }

  private void barEarlierFences() {
    if (since(V0_6)) {
      requests.fences().leap(clusterName().orElse(""));
    }
  }

  private Optional<String> clusterName() {
    return history().map(known -> layout.view().clusterName(known.id()));
  }

  /// No part of a backup can be pinned, so its changes need not fill the shards' disks.
  private int pinSecondsNow(int configured) {
    Restore restore = layout.view().restore();
    boolean restoring = since(V0_8) && restore != null && !restore.whole();
    return restoring ? 0 : Objects.requireNonNullElse(pinSeconds, configured);
  }

  private Restore restoreAt(long origin) {
    return Restore.requireUnderWay(layout.view().restore(), origin);
  }

  private void expectEpoch(long decidedOn) {
    if (decidedOn != epoch) {
      throw new Refusal(Reason.STALE, "a node restarted or a group moved meanwhile");
    }
  }

  private void change(View view) {
    if (view.version() != layout.view().version()) {
      layout = Notices.next(layout, view);
      requests.fences().follow(view);
    }
  }

  /// Empty until the cluster is founded. Never blocks.
  public Optional<History> history() {
    return Optional.ofNullable(history);
  }

  public synchronized Progress progress() {
    return new Progress(
        log.snapshot(),
        timeline.horizon(),
        log.truncated(),
        timeline.timeMillis(),
        epoch,
        log.keptAfter());
  }

  public synchronized Expiry expiry() {
    return expiry;
  }

  public synchronized List<String> erasureWarnings() {
    return backupPlaces.warnings(
        layout.view().restore() != null || !backedUp.isEmpty(),
        place -> place.isOpen(layout.view(), changes.wallMillis()));
  }

  public synchronized Layout layout() {
    return layout;
  }

  public synchronized ActiveSpec newestSpec() {
    return timeline.specs().getLast();
  }

  public synchronized State state() {
    return new State(
        progress(),
        layout,
        Map.copyOf(boots),
        log.page(0, Integer.MAX_VALUE),
        log.spools().view(),
        Map.copyOf(householdLimits),
        Map.copyOf(levels),
        requests.loads().numbers());
  }

  /// The open loads that have had no batch for so long that they may be expired.
  public synchronized List<Long> idleLoads() {
    return requests.loads().idle(timeline.timeMillis());
  }

  /// How to end those, and the loads of reverts that can no longer be finished.
  public synchronized List<CloseLoad> dueEndings() {
    List<Long> spent = requests.loads().ofSpentReverts(timeline.horizon(), timeline.timeMillis());
    return Stream.concat(
            idleLoads().stream().map(load -> new CloseLoad(load, Fate.EXPIRED)),
            spent.stream().map(load -> new CloseLoad(load, Fate.ABANDONED)))
        .toList();
  }

  /// The newest erasure that is not marked as purged although these findings cover it, or 0.
  ///
  /// @param cleanThrough no store holds pairs that were erased at or before this snapshot
  /// @param oldestBlockMillis no log node holds a block that was born before this time
  public synchronized long newlyPurged(long cleanThrough, long oldestBlockMillis) {
    // A spool holds pairs that are older than it is.
    return oldestBlockMillis <= log.spools().begunMillis()
        ? 0
        : requests.erasures().newestCovered(cleanThrough, oldestBlockMillis);
  }

  /// The newest snapshot that a command on this voter has shown.
  public Watermark committed() {
    return committed;
  }

  public synchronized BlockPage page(long after) {
    return log.page(after, BlockPage.MAX_BLOCKS);
  }

  public synchronized Audit audit(Audit.Request files) {
    List<Audit.Missing> missing = log.missingFrom(files.node(), new HashSet<>(files.sound()));
    return new Audit(
        Stream.concat(files.sound().stream(), files.damaged().stream())
            .filter(log::isGarbage)
            .toList(),
        missing.stream().limit(Audit.MAX_MISSING).toList(),
        missing.size(),
        epoch);
  }

  @Override
  public synchronized Supplier<byte[]> capture() {
    BlockLog.Numbering numbering = log.numbering();
    var fields =
        new ManifestCheckpoint.Fields(
            layout.view(),
            timeline,
            epoch,
            new TreeMap<>(boots),
            new TreeMap<>(grantedBoots),
            history,
            numbering.equals(BlockLog.Numbering.PLAIN) ? null : numbering,
            unusedThrough == 0 ? null : unusedThrough,
            new TreeMap<>(requests.cases().guesses()),
            List.copyOf(backedUp),
            settingsAlone == 0 ? null : settingsAlone,
            new TreeMap<>(householdLimits),
            new TreeMap<>(levels),
            List.copyOf(backupFolders),
            backupPlaces.equals(BackupPlaces.NONE) ? null : backupPlaces,
            feeds.stored(),
            requests.digests().stored(),
            describedAt == 0 ? null : describedAt,
            thirdLevelAfter,
            expiry.equals(Expiry.NONE) ? null : expiry,
            requests.loads().prefixes(),
            pinSeconds,
            tokensEndedMillis,
            requests.fences().stored(),
            endedSignOn);
    return new ManifestCheckpoint(fields, log, requests, changes).capture();
  }

  @Override
  public synchronized void restore(byte[] checkpoint) {
    ManifestCheckpoint saved = ManifestCheckpoint.read(checkpoint);
    log = saved.log();
    requests = saved.requests();
    changes = saved.changes();
    requests
        .cases()
        .guesses()
        .putAll(Objects.requireNonNullElse(saved.fields().guessedCases(), Map.of()));
    layout = layout.with(saved.fields().view());
    requests.fences().restore(saved.fields().lanes(), layout.view());
    timeline = saved.fields().timeline();
    pinSeconds = saved.fields().pinSeconds();
    tokensEndedMillis = saved.fields().tokensEndedMillis();
    endedSignOn = saved.fields().endedSignOn();
    requests
        .loads()
        .restorePrefixes(Objects.requireNonNullElse(saved.fields().loadPrefixes(), Map.of()));
    feeds = new FeedSigns(Objects.requireNonNullElse(saved.fields().feeds(), List.of()));
    epoch = saved.fields().epoch();
    boots = saved.fields().boots();
    grantedBoots = Objects.requireNonNullElseGet(saved.fields().grantedBoots(), TreeMap::new);
    householdLimits = Objects.requireNonNullElseGet(saved.fields().householdLimits(), TreeMap::new);
    levels = Objects.requireNonNullElseGet(saved.fields().levels(), TreeMap::new);
    history = saved.fields().history();
    unusedThrough = Objects.requireNonNullElse(saved.fields().unusedThrough(), 0L);
    expiry = Objects.requireNonNullElse(saved.fields().expiry(), Expiry.NONE);
    describedAt = Objects.requireNonNullElse(saved.fields().describedAt(), 0L);
    thirdLevelAfter = saved.fields().thirdLevelAfter();
    List<Long> backups = Objects.requireNonNullElse(saved.fields().backedUp(), List.of());
    backedUp = since(V0_8) ? new LinkedHashSet<>(backups) : new TreeSet<>(backups);
    settingsAlone = Objects.requireNonNullElse(saved.fields().settingsAlone(), 0L);
    backupPlaces = Objects.requireNonNullElse(saved.fields().backupPlaces(), BackupPlaces.NONE);
    backupFolders =
        new LinkedHashSet<>(Objects.requireNonNullElse(saved.fields().backupFolders(), List.of()));
    if (saved.fields().digests() == null) {
      inheritDigests();
    }
    checkInvariants();
  }
}
