package org.quorate.desk.control;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.quorate.base.FolderDisk;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.LocalTimes;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.mail.SentCodes;
import org.quorate.mail.SentLog;
import org.quorate.net.Network;
import org.quorate.net.Release;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.ElectionWatch;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.OfficeSigner;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.VoterList;
import org.quorate.results.ElectionResult;
import org.quorate.results.scrutiny.Scrutiny;
import org.quorate.results.scrutiny.ScrutinyFile;
import org.quorate.setup.HostCalls;
import org.quorate.setup.HostedSetUp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watches one vote and keeps its history, and does what its officer asks. Thread-safe. */
public final class ControlRoom implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlRoom.class);

  /**
   * What it works with.
   *
   * @param site the voting site's folder, if the desk has it
   * @param organiser her key, if the vote may be on standing services
   */
  public record Settings(Path sentLog, @Nullable Path site, @Nullable OrganiserKey organiser) {}

  final Manifest manifest;
  final InstantSource clock;
  final History history;
  final SeenDeadline deadline;
  final ExtensionAsking extension;
  private final RegisterSession desk;
  private final Settings settings;
  private final Path folder;

  /** Lists of members on their way to a browser. A kill may leave one until the next start. */
  private final Path lists;

  private final OfficeSigner office;
  private final Network nodes;
  private final ElectionWatch watch;
  private volatile @Nullable Rehearsal rehearsal;

  public ControlRoom(RegisterSession desk, Settings settings) throws IOException {
    this.desk = desk;
    this.settings = settings;
    manifest = desk.board().manifest();
    clock = desk.clock();
    office = OfficeSigner.of(desk);
    folder = PendingFile.createFolder(folderBeside(desk.turns().path(), manifest));
    deadline = new SeenDeadline(desk.turns().path(), manifest);
    lists = PendingFile.createFolder(folder.resolve("lists"));
    PathUtils.cleanDirectory(lists);
    Optional<VoteRequest> hosted = HostedSetUp.sentRequest(desk.election());
    history = new History(new FolderDisk(folder), manifest.idHex());
    nodes = Directory.open(manifest, desk.election());
    watch = new ElectionWatch(manifest, nodes, clock, this::saw);
    OrganiserKey key = settings.organiser;
    HostCalls hosts =
        key == null ? null : hosted.map(vote -> new HostCalls(nodes, key, vote)).orElse(null);
    extension =
        new ExtensionAsking(folder.resolve("extension"), office, hosts, watch::latest, clock);
  }

  static Path folderBeside(Path secret, Manifest manifest) {
    return secret.resolveSibling("control-" + manifest.idHex().substring(0, 8));
  }

  /** Empty for the first few seconds at most. */
  public Optional<ClusterStatus> status() {
    return watch.latest();
  }

  /** The time is in the election's zone. */
  public void askToExtend(String closes, String reason) throws IOException {
    extension.ask(new ExtensionCall(LocalTimes.time(closes, manifest.definition().zone()), reason));
  }

  /** Its load would compete with members, so it must be over before voting opens. */
  boolean mayRehearse() {
    return extension.hosts != null && clock.instant().isBefore(manifest.definition().opens());
  }

  /** How the running rehearsal stands, or else how the last one ended. */
  Optional<Rehearsal.State> rehearsed() {
    return rehearsal().map(Rehearsal::state).or(() -> Rehearsal.lastIn(folder));
  }

  private Optional<Rehearsal> rehearsal() {
    return Optional.ofNullable(rehearsal);
  }

  /** Whether closing it would cut a rehearsal short. */
  public boolean isRehearsing() {
    return rehearsal().filter(Rehearsal::isRunning).isPresent();
  }

  public synchronized void rehearse(int perSecond, int seconds) {
    Require.that(
        mayRehearse(), "only a vote on standing services can be rehearsed, before it opens.");
    Require.that(!isRehearsing(), "a rehearsal is running already.");
    HostCalls hosts = Objects.requireNonNull(extension.hosts);
    rehearsal =
        new Rehearsal(hosts.request(), hosts.key(), folder, perSecond, seconds, clock.instant());
  }

  public void stopRehearsal() {
    rehearsal().ifPresent(Rehearsal::stop);
  }

  private void saw(ClusterStatus status, Instant now) throws IOException {
    if (status.phase() != ClusterStatus.Phase.NOT_OPEN) {
      stopRehearsal();
    }
    history.note(status, now);
    deadline.note(status.deadline());
  }

  boolean hasSite() {
    return settings.site != null;
  }

  private Path site() {
    if (settings.site == null) {
      throw new IllegalStateException("start the desk with --site-folder for this.");
    }
    return settings.site;
  }

  Optional<Announcement> announcement() {
    return hasSite() ? Announcement.at(site(), manifest) : Optional.empty();
  }

  /** It takes the place of any earlier notice. */
  public void announce(String text) throws IOException {
    byte[] signed = new Announcement(clock.instant(), text).signedBy(office);
    PendingFile.replace(site().resolve(Announcement.FILE), signed);
  }

  public void withdrawAnnouncement() throws IOException {
    PendingFile.delete(site().resolve(Announcement.FILE));
  }

  boolean hasResult() {
    return hasSite() && Files.exists(resultFile());
  }

  private Path resultFile() {
    return site().resolve("result").resolve("result.json");
  }

  /** The signed report, from the published result. It needs no node. */
  public byte[] report() throws IOException {
    Require.that(hasResult(), "publish the result first.");
    ElectionResult result = Json.read(Files.readAllBytes(resultFile()), ElectionResult.class);
    Require.that(result.election().equals(manifest.idHex()), "that result is another election's.");
    Definition definition = manifest.definition();
    Instant ended = Objects.requireNonNullElse(result.endedAt(), result.deadline());
    Instant last = ended.isBefore(result.deadline()) ? ended : ended.plus(definition.grace());
    return ScrutinyFile.sign(
        new Scrutiny(
            Scrutiny.VERSION,
            Release.NUMBER,
            clock.instant().truncatedTo(ChronoUnit.SECONDS),
            Scrutiny.Proven.of(result),
            history.tell(codes(), definition.opens(), last)),
        office);
  }

  private Scrutiny.Codes codes() throws IOException {
    SentLog.Counts mails = SentLog.countsIn(settings.sentLog);
    BitSet mailed = SentCodes.in(settings.sentLog, manifest).indexes();
    BitSet letters = SentCodes.in(SentCodes.lettersBeside(settings.sentLog), manifest).indexes();
    BitSet neither = new BitSet();
    neither.set(0, manifest.definition().members());
    neither.andNot(letters);
    neither.andNot(mailed);
    return new Scrutiny.Codes(
        mailed.cardinality(),
        mails.failed(),
        mails.unknown(),
        letters.cardinality(),
        neither.cardinality());
  }

  /** Where a finished file goes. */
  public interface Download {
    OutputStream open() throws IOException;
  }

  /** Sends the list of who voted, from the site's copy of the record. It needs no node. */
  public void sendVoters(Download to) throws IOException {
    Require.that(hasResult(), "publish the result first.");
    CredentialStates states =
        CredentialStates.inRecord(site().resolve("record").toString(), manifest);
    Path list = lists.resolve(UUID.randomUUID() + ".csv");
    try {
      VoterList.save(desk.by(states), list).requireWhole();
      try (InputStream rows = Files.newInputStream(list)) {
        rows.transferTo(to.open());
      }
    } finally {
      PendingFile.delete(list);
    }
  }

  @Override
  public void close() {
    rehearsal().ifPresent(Rehearsal::close);
    extension.close();
    watch.close();
    nodes.close();
    try {
      history.close();
    } catch (UncheckedIOException e) {
      LOG.warn("the last seconds of the history were not stored: {}", e.toString());
    }
  }
}
