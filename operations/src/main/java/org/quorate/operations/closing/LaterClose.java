package org.quorate.operations.closing;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ExtensionFiles;
import org.quorate.election.LocalTimes;
import org.quorate.election.OperatorHold;
import org.quorate.election.Zones;
import org.quorate.net.Network;
import org.quorate.operations.FolderCopy;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.protocol.entries.Stance;

/**
 * One authority's signature on a later deadline. It goes into the election folder, to every counter
 * and to the board, so it needs neither the board nor any other authority to be up.
 */
public final class LaterClose {
  /** How long to wait for nodes that may well be down. */
  public static final Duration PATIENCE = Duration.ofSeconds(3);

  /** How long to wait for a quorum that has taken an extension to log it. */
  private static final Duration LOGGING = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(200);

  /** A mistyped year or month must not be signed, since lying authorities could complete it. */
  private static final Duration LONGEST_STEP = Duration.ofDays(30);

  private final Path dir;
  private final Manifest manifest;
  private final Definition definition;
  private final HoldChange hold;
  private final AuthorityKeyring keys;
  private final int self;
  private final ExtensionPost nodes;
  private final InstantSource clock;
  private final Duration replyTime;
  private final BoardQuery board;

  /** The latest deadline that the log is known to have. */
  private Instant current;

  /**
   * @param keys as read from {@code keyFile}
   * @param network presents their TLS key
   * @param replyTime how long a node gets to answer one request
   */
  public LaterClose(
      Path dir,
      Path keyFile,
      AuthorityKeyring keys,
      Network network,
      InstantSource clock,
      Duration replyTime)
      throws IOException {
    this.dir = dir;
    this.clock = clock;
    this.replyTime = replyTime;
    this.manifest = ElectionFolder.readManifest(dir);
    this.definition = manifest.definition();
    this.keys = keys;
    this.self = keys.numberIn(definition);
    this.nodes = new ExtensionPost(manifest, network, replyTime);
    this.hold = new HoldChange(manifest, self, keyFile, network, replyTime);
    this.board = new BoardQuery(manifest, network);
    this.current = definition.closes();
  }

  /** Reads a time in the election's zone, as in an election file. */
  public Instant parse(String closes) {
    return LocalTimes.time(closes, definition.zone()).truncatedTo(ChronoUnit.MILLIS);
  }

  /**
   * Refuses what any node that answers shows to be a mistake. It signs nothing.
   *
   * @return whether the deadline is still to be moved
   */
  public boolean check(Instant deadline) throws IOException {
    if (definition.version() == 1) {
      throw new IllegalStateException(
          "this election was defined by release 0.2.0, whose deadline cannot be moved.");
    }
    KnownLog known = new KnownLog(board, replyTime);
    Optional<Instant> logged = deadlineIfOpen(known.with(board.standing(PATIENCE), self));
    if (logged.equals(Optional.of(deadline))) {
      return false;
    }
    current = logged.orElse(definition.closes());
    requireLater(definition, current, deadline, clock.instant());
    return true;
  }

  /** Refuses a time that cannot follow the {@code current} deadline. */
  public static void requireLater(
      Definition definition, Instant current, Instant deadline, Instant now) {
    Function<Instant, String> text = time -> Zones.text(time, definition.zone());
    if (!deadline.isAfter(current)) {
      throw new IllegalArgumentException(
          "the deadline is %s, and can only be moved later.".formatted(text.apply(current)));
    }
    if (!deadline.isAfter(now)) {
      throw new IllegalArgumentException(
          text.apply(deadline) + " has passed. Choose a later time.");
    }
    Instant furthest = (current.isAfter(now) ? current : now).plus(LONGEST_STEP);
    if (deadline.isAfter(furthest)) {
      throw new IllegalArgumentException(
          "%s is too far off: one extension adds at most %d days, here up to %s. Check the date."
              .formatted(text.apply(deadline), LONGEST_STEP.toDays(), text.apply(furthest)));
    }
  }

  /** That of the log's latest extension. Throws if the log is closed. */
  private static Optional<Instant> deadlineIfOpen(BoardQuery.Standing log) {
    if (log.closed()) {
      throw new IllegalStateException("the election has closed, and cannot be reopened.");
    }
    return log.deadline();
  }

  /**
   * Signs and sends it, and says in sentences where the extension stands.
   *
   * @param announce is told before anything changes, and may throw to prevent that
   * @throws IllegalStateException if the close was logged first. Also if her counter lacks the
   *     hold, or her folder the signature, and then with those sentences
   */
  public List<String> sign(Instant deadline, Consumer<String> announce)
      throws IOException, InterruptedException {
    ExtensionSignature signature =
        ExtensionSignature.sign(manifest, self, keys.secrets(), deadline);
    HoldChange.Outcome held;
    Optional<String> notKept;
    try (FolderCopy copy =
        new FolderCopy(new ExtensionFiles(manifest, dir).file(signature), signature.encode())) {
      announce.accept("Sending your signature. It may take effect even if you stop now.");
      // The hold goes first, since a counter signs the time that it holds for.
      held = hold.to(deadline);
      notKept = copy.keep();
    }
    ExtensionPost.Reach reach =
        nodes.spread(
            signature,
            now(),
            date -> Stance.sign(manifest, self, keys.secrets(), deadline, date, false));
    new SignedHold(manifest, dir, keys, nodes).spread(deadline, now());
    boolean loggable = reach.quorum() && reach.signers() >= definition.threshold();

    List<String> lines = new ArrayList<>();
    lines.add("Authority %d has signed the deadline %s.".formatted(self, text(deadline)));
    if ((reach.quorum() || reach.refused())
        && awaitLogged(deadline, loggable ? LOGGING : Duration.ZERO)) {
      lines.add(
          current.equals(deadline)
              ? "The board has logged the extension. It is in effect."
              : "The board has logged a later deadline still: %s.".formatted(text(current)));
    } else {
      lines.addAll(prospects(reach));
    }
    notKept.ifPresent(lines::add);
    List<String> all = withNote(lines, held);
    if (notKept.isPresent()) {
      throw new IllegalStateException(String.join("\n", all));
    }
    return all;
  }

  /** Throws IllegalStateException, with all of that, unless the hold is stored. */
  private static List<String> withNote(List<String> lines, HoldChange.Outcome held) {
    List<String> all = Stream.concat(lines.stream(), held.note().stream()).toList();
    if (!held.stored()) {
      throw new IllegalStateException(String.join("\n", all));
    }
    return all;
  }

  /** What may become of a time that is not logged. It promises only what no liar can prevent. */
  private List<String> prospects(ExtensionPost.Reach reach) {
    if (reach.outdoneBy().isPresent()) {
      return List.of(
          "Do not announce it: enough authorities have signed a later deadline, %s, and the later one wins."
              .formatted(text(reach.outdoneBy().get())));
    }
    int threshold = definition.threshold();
    Instant graceEnds = current.plus(definition.grace());
    boolean late = !clock.instant().isBefore(graceEnds);
    List<String> lines = new ArrayList<>();
    if (reach.signers() < threshold) {
      lines.add(
          "It takes effect if %d authorities sign this very time before the close is logged. So far: %d."
              .formatted(threshold, reach.signers()));
    } else if (reach.missed().isEmpty() && !late) {
      return List.of(
          "Enough authorities have signed, and every counter holds their signatures. It takes effect as soon as the board is running%s."
              .formatted(
                  definition.officerKey() == null ? "" : ", unless the officer closes first"));
    } else {
      lines.add(
          "Enough authorities have signed, but the board has not logged it yet. It takes effect unless the close is logged first.");
    }
    int decisive = Math.max(threshold, definition.authorities().size() - threshold + 1);
    if (late) {
      lines.add(
          "The grace ended at %s, so authorities may have signed the close already, and it may win."
              .formatted(text(graceEnds)));
    } else if (reach.signers() >= threshold) {
      lines.add(
          "From %s the close may win, since the counters of authorities %s lack it. They learn it from yours, or when you run this again."
              .formatted(
                  text(graceEnds),
                  reach.missed().stream()
                      .map(j -> j + " (" + definition.authority(j).name() + ")")
                      .collect(Collectors.joining(", "))));
    }
    if (decisive > threshold && reach.signers() < decisive) {
      lines.add(
          "Until %d have signed, the others are enough to close without hearing of it. Start your counter before the board."
              .formatted(decisive));
    }
    return lines;
  }

  /** Ends this authority's hold on the close, and says in sentences what follows. */
  public List<String> withdraw() throws IOException {
    List<String> notes = replaceHold(OperatorHold.NONE);
    Stream<String> lines =
        Stream.of(
            "Authority %d no longer holds the close back for a time that too few have signed."
                .formatted(self),
            "Its signatures stay valid: a time that %d authorities sign still takes effect, unless the close is logged first."
                .formatted(definition.threshold()));
    return Stream.concat(lines, notes.stream()).toList();
  }

  /**
   * Has the counter wait for this deadline, and for no other that this authority has signed.
   *
   * @return what the operator must know, if the running counter did not take it
   * @throws IllegalStateException if the hold is as it was
   */
  public List<String> replaceHold(Instant until) throws IOException {
    List<String> notes = withNote(List.of(), hold.to(until));
    new SignedHold(manifest, dir, keys, nodes).spread(until, now());
    return notes;
  }

  private Instant now() {
    return clock.instant().truncatedTo(ChronoUnit.MILLIS);
  }

  /** Whether the log shows this deadline or a later one in time. Throws if it shows the close. */
  private boolean awaitLogged(Instant deadline, Duration limit)
      throws IOException, InterruptedException {
    for (long end = System.nanoTime() + limit.toNanos(); ; Thread.sleep(POLL)) {
      current = deadlineIfOpen(board.standing(PATIENCE)).filter(current::isBefore).orElse(current);
      if (!current.isBefore(deadline) || System.nanoTime() - end >= 0) {
        return !current.isBefore(deadline);
      }
    }
  }

  public String text(Instant time) {
    return Zones.text(time, definition.zone());
  }
}
