package org.quorate.setup;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.Card;
import org.quorate.election.ElectionFolder;
import org.quorate.election.EscrowKeyFile;
import org.quorate.election.Keyring;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.SetUp;
import org.quorate.election.SmallFile;
import org.quorate.election.standing.Acceptance;
import org.quorate.election.standing.HostAnswer;
import org.quorate.election.standing.HostAnswer.Stage;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.Entropy;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.MemberList;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.issue.Registrar;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.HostedParties;
import org.quorate.setup.electionfile.StandIns;
import org.quorate.tlog.Sha256;

/**
 * The organiser's side of a set-up on standing services: she asks them all, makes the roll as the
 * registrar, and passes their files on. She only dials out. It can be stopped at any time and run
 * again, and asks for a new vote only if the election or its members have changed.
 */
public final class HostedSetUp {
  private static final Duration LOOK_EVERY = Duration.ofMillis(20);
  private static final int MAX_ACCEPTANCES_BYTES = 1 << 20;

  /**
   * Her files.
   *
   * @param election the folder that appears once the manifest is signed
   * @param secret the registrar's, from which all codes follow
   * @param officerKeys made if the file invites an officer and there are none
   * @param codesAreOut the secret is then left unopened, since this process may hold its locks
   */
  public record Papers(
      Path file,
      Path election,
      MemberList members,
      Path secret,
      Path officerKeys,
      boolean codesAreOut) {
    public Papers(Path file, Path election, MemberList members, Path secret, Path officerKeys) {
      this(file, election, members, secret, officerKeys, false);
    }
  }

  /** Where one organisation stands, in words that follow its name. */
  public record Standing(String organisation, String words) {}

  /** Hears of the manifest. */
  public interface Signed {
    void accept(Manifest manifest) throws IOException;
  }

  private final Papers papers;
  private final Operator operator;
  private final VoteRequest request;
  private final Path work;
  private final List<HostLink> links;
  private final HostCalls calls;

  /** The folder of the files so far, which is the election's once it is finished. */
  private Path dir;

  private @Nullable List<byte[]> acceptances;
  private @Nullable SetUp setUp;
  private byte[] rollHash = new byte[0];
  private @Nullable Manifest manifest;

  private HostedSetUp(
      Papers papers, Operator operator, VoteRequest request, OrganiserKey key, Network network) {
    this.papers = papers;
    this.operator = operator;
    this.request = request;
    work = stateOf(papers.election).resolve(request.idHex());
    dir = work.resolve("election");
    calls = new HostCalls(network, key, request);
    links =
        request.organisations().stream()
            .map(one -> new HostLink(network, key, request, one))
            .toList();
  }

  /**
   * Blocks until every organisation hosts the vote.
   *
   * @param watch hears whenever an organisation's standing changes
   * @param signed hears once the election's folder and the secret are in place. Only replicas can
   *     still lack the vote then
   */
  public static Manifest run(
      Papers papers,
      OrganiserKey key,
      Operator operator,
      Consumer<List<Standing>> watch,
      Signed signed)
      throws IOException, InterruptedException {
    ElectionFolder.requireOutside(papers.election, papers.secret);
    ElectionFolder.requireOutside(papers.election, papers.officerKeys);
    try (DataFolder state = DataFolder.open(stateOf(papers.election));
        Network network = HttpNetwork.client(1)) {
      Optional<VoteRequest> before = sentRequest(papers.election);
      VoteRequest request = requestFor(papers, key, operator, state.resolve("request"));
      if (before.isPresent()
          && !before.get().idHex().equals(request.idHex())
          && !isSigned(papers.election, before.get())) {
        var _ = new HostCalls(network, key, before.get()).withdraw();
      }
      operator.say("Vote %.16s".formatted(request.idHex()));
      return new HostedSetUp(papers, operator, request, key, network).drive(watch, signed);
    }
  }

  /** The latest request that she has made for the election in this folder, if there is one. */
  public static Optional<VoteRequest> sentRequest(Path election) throws IOException {
    Path kept = stateOf(election).resolve("request");
    return Files.exists(kept)
        ? Optional.of(VoteRequest.decode(SmallFile.read(kept, VoteRequest.MAX_BYTES)))
        : Optional.empty();
  }

  /**
   * Withdraws that request, so that the same file makes a new one. No set-up may be running.
   *
   * @return empty if there is none
   */
  public static List<HostCalls.Reply> withdraw(Path election, OrganiserKey key) throws IOException {
    try (DataFolder state = DataFolder.open(stateOf(election));
        Network network = HttpNetwork.client(1)) {
      VoteRequest request = sentRequest(election).orElse(null);
      if (request == null) {
        return List.of();
      }
      Require.that(!isSigned(election, request), "this vote is set up, so it cannot be withdrawn.");
      List<HostCalls.Reply> replies = new HostCalls(network, key, request).withdraw();
      // She keeps it for a host that has not heard, so that she can call again.
      if (replies.stream().noneMatch(reply -> reply.state() == HostCalls.State.UNKNOWN)) {
        PendingFile.delete(state.resolve("request"));
      }
      return replies;
    }
  }

  /** Whether she has made a request that has not been set up. */
  public static boolean canWithdraw(Path election) throws IOException {
    Optional<VoteRequest> sent = sentRequest(election);
    return sent.isPresent() && !isSigned(election, sent.get());
  }

  private static boolean isSigned(Path election, VoteRequest request) throws IOException {
    return Files.exists(election.resolve(ElectionFolder.MANIFEST))
        && Arrays.equals(ElectionFolder.readManifest(election).definition().salt(), request.id());
  }

  private static Path stateOf(Path election) {
    return SetUpFiles.beside(election, ".asking");
  }

  /**
   * The one that she has sent, if it is still what she wants. A new one is stored before it leaves.
   */
  private static VoteRequest requestFor(
      Papers papers, OrganiserKey key, Operator operator, Path kept) throws IOException {
    String text = ElectionFile.text(papers.file);
    HostedParties parties =
        ElectionFile.hosts(papers.file, text)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        papers.file
                            + " names no host. Give each organisation's line as its host, or use"
                            + " `quorate election coordinate`."));
    if (Files.exists(kept)) {
      VoteRequest sent = VoteRequest.decode(SmallFile.read(kept, VoteRequest.MAX_BYTES));
      Definition now = sketch(papers, text, sent.sketch());
      if (Arrays.equals(parties.request(key.organiser(), now).id(), sent.id())
          && (papers.codesAreOut || !membersHaveChanged(papers, sent, operator))) {
        return sent;
      }
    }
    Definition sketch = sketch(papers, text, null);
    ElectionFile.requireFitToSign(papers.file, sketch, Instant.now());
    Banding.of(sketch)
        .requireFit(papers.members, papers.members.check(operator.progress()), operator.progress());
    VoteRequest request = parties.request(key.organiser(), sketch);
    if (SetUpFiles.finished(papers.election).isPresent()) {
      operator.confirm(
          papers.election
              + " holds a signed election that differs from this one. Its codes will not work in the new one. Replace it?");
    }
    PendingFile.replace(kept, request.encode());
    return request;
  }

  /** With the stand-ins and the salt of an earlier sketch, if one is given. */
  private static Definition sketch(Papers papers, String text, @Nullable Definition earlier)
      throws IOException {
    StandIns standIns = new StandIns();
    ElectionFile.Cards cards =
        (role, number) -> {
          if (role.equals(Invitation.OFFICER)) {
            Require.that(
                number != ElectionFile.PAPER_OFFICER,
                "a hosted vote with paper needs the paper officer's card. Name its file.");
            return officerCard(papers.officerKeys);
          }
          if (earlier != null
              && role.equals(Invitation.AUTHORITY)
              && number <= earlier.authorities().size()) {
            return Card.of(earlier.authority(number));
          }
          return earlier != null
                  && role.equals(Invitation.REPLICA)
                  && number <= earlier.replicas().size()
              ? Card.of(earlier.replica(number))
              : standIns.of(role, number);
        };
    return ElectionFile.read(
        papers.file, text, cards, earlier == null ? Entropy.bytes(32) : earlier.salt());
  }

  private static Card officerCard(Path keys) {
    try {
      if (!Files.exists(keys)) {
        OfficerKeyring.generate().write(keys);
      }
      return Keyring.read(keys).card();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean membersHaveChanged(Papers papers, VoteRequest sent, Operator operator)
      throws IOException {
    Optional<List<byte[]>> accepted =
        keptAcceptances(stateOf(papers.election).resolve(sent.idHex()));
    return accepted.isPresent()
        && Participant.changeOfMembers(
                define(sent, accepted.get()),
                papers.election,
                papers.members,
                papers.secret,
                operator.progress())
            .isPresent();
  }

  private static Definition define(VoteRequest request, List<byte[]> acceptances) {
    return request.define(acceptances.stream().map(Acceptance::decode).toList());
  }

  private static Optional<List<byte[]>> keptAcceptances(Path work) throws IOException {
    Path file = work.resolve("acceptances");
    return Files.exists(file)
        ? Optional.of(
            ByteReader.whole(
                file.toString(),
                SmallFile.read(file, MAX_ACCEPTANCES_BYTES),
                in ->
                    in.countedList(
                        Byte.MAX_VALUE + 1, one -> one.countedBytes(MAX_ACCEPTANCES_BYTES))))
        : Optional.empty();
  }

  private Manifest drive(Consumer<List<Standing>> watch, Signed signed)
      throws IOException, InterruptedException {
    List<Standing> shown = List.of();
    while (true) {
      List<HostLink> free = links.stream().filter(HostLink::isFree).toList();
      List<Standing> now =
          links.stream().map(link -> new Standing(link.host.name(), link.standing())).toList();
      if (!now.equals(shown)) {
        shown = now;
        watch.accept(now);
      }
      for (HostLink link : links) {
        if (link.stage() == Stage.DECLINED && !isSigned(papers.election, request)) {
          var _ = calls.withdraw();
          // The same file then makes a new request.
          PendingFile.delete(stateOf(papers.election).resolve("request"));
          throw new IllegalStateException(
              link.host.name()
                  + (link.isWithdrawn()
                      ? " has dropped this request. Ask again, which makes a new one."
                      : " has declined. Put another organisation in its place, and ask again."));
        }
      }
      if (manifest == null) {
        advance();
        if (manifest != null) {
          signed.accept(manifest);
        }
      }
      List<HostLink> lacking = links.stream().filter(link -> link.stage() != Stage.SET_UP).toList();
      if (manifest != null && lacking.isEmpty()) {
        return manifest;
      }
      if (manifest != null && lacking.stream().allMatch(link -> link.stage() == Stage.DECLINED)) {
        throw new IllegalStateException(
            lacking.getFirst().host.name()
                + " has dropped this vote, which is signed and runs at the others. If no codes are out, put another organisation in its place, and ask again.");
      }
      for (HostLink link : free) {
        sendNext(link);
      }
      Thread.sleep(LOOK_EVERY);
    }
  }

  /** Takes each of her own steps for which the hosts have given enough. */
  private void advance() throws IOException {
    if (acceptances == null) {
      acceptances = gatherAcceptances().orElse(null);
    }
    if (acceptances == null) {
      return;
    }
    if (setUp == null) {
      setUp = openWithRoll(define(request, acceptances));
    }
    boolean hasKeys = gather(EscrowKeyFile::name, HostAnswer::escrowKey);
    if (gather(SetUp::signatureName, HostAnswer::signature) && hasKeys) {
      Manifest whole = setUp.assemble();
      if (!dir.equals(papers.election)) {
        SetUpFiles.install(dir, papers.election, operator::say);
        dir = papers.election;
      }
      if (!papers.codesAreOut) {
        Participant.installSecret(
            papers.election, papers.secret, whole.definition(), papers.members, operator);
      }
      manifest = whole;
    }
  }

  /**
   * The first whole set is kept, so that a host which changes its keys cannot change the
   * definition.
   */
  private Optional<List<byte[]>> gatherAcceptances() throws IOException {
    Optional<List<byte[]>> kept = keptAcceptances(work);
    List<byte[]> given =
        links.stream()
            .flatMap(link -> link.answer().stream())
            .map(HostAnswer::acceptance)
            .filter(acceptance -> acceptance.length > 0)
            .toList();
    if (kept.isPresent() || given.size() < links.size()) {
      return kept;
    }
    var _ = define(request, given);
    PendingFile.replace(
        work.resolve("acceptances"),
        new ByteWriter().countedList(given, (one, out) -> out.countedBytes(one)).bytes());
    return Optional.of(given);
  }

  private SetUp openWithRoll(Definition definition) throws IOException {
    String hash = DefinitionSummary.fingerprint(definition);
    if (Participant.finished(papers.election, hash).isPresent()) {
      dir = papers.election;
    } else if (!SetUp.isDefined(dir)) {
      SetUp.define(dir, definition, operator.progress());
    }
    SetUp opened = SetUp.open(dir, operator.progress());
    if (!opened.hasRoll()) {
      new Registrar(
              papers.members,
              dir,
              Participant.pendingSecret(papers.secret, hash),
              operator.progress())
          .publishRoll(0);
    }
    rollHash = Sha256.ofFile(dir.resolve(SetUpApi.ROLL));
    return opened;
  }

  /** Stores one file of each authority that has given it. Returns whether all are there. */
  private boolean gather(IntFunction<String> name, Function<HostAnswer, byte[]> part)
      throws IOException {
    boolean all = true;
    for (int j = 1; j <= request.authorities().size(); j++) {
      Path file = dir.resolve(name.apply(j));
      byte[] given = links.get(j - 1).answer().map(part).orElse(new byte[0]);
      if (given.length > 0 && !Files.exists(file)) {
        PendingFile.replace(file, given);
      }
      all &= Files.exists(file);
    }
    return all;
  }

  private List<byte[]> ofAuthorities(IntFunction<String> name) throws IOException {
    List<byte[]> all = new ArrayList<>();
    for (int j = 1; j <= request.authorities().size(); j++) {
      Path file = dir.resolve(name.apply(j));
      if (!Files.exists(file)) {
        return List.of();
      }
      all.add(Files.readAllBytes(file));
    }
    return all;
  }

  /** Sends what the host wants, if she has that yet. */
  private void sendNext(HostLink link) throws IOException {
    List<byte[]> parts =
        switch (link.stage()) {
          case ASKED -> List.of(request.encode());
          case WANTS_ACCEPTANCES -> Objects.requireNonNullElse(acceptances, List.of());
          case WANTS_ROLL ->
              setUp == null ? List.of() : pieceOfRoll(link.answer().orElseThrow().rollBytes());
          case WANTS_ESCROW_KEYS -> ofAuthorities(EscrowKeyFile::name);
          case WANTS_SIGNATURES ->
              manifest == null
                  ? List.of()
                  : Stream.concat(
                          ofAuthorities(EscrowKeyFile::name).stream(),
                          ofAuthorities(SetUp::signatureName).stream())
                      .toList();
          case DECLINED, SET_UP -> List.of();
        };
    if (!parts.isEmpty()) {
      link.send(link.stage().step(), parts);
    }
  }

  private List<byte[]> pieceOfRoll(long offset) throws IOException {
    try (RandomAccessFile in = new RandomAccessFile(dir.resolve(SetUpApi.ROLL).toFile(), "r")) {
      byte[] piece = new byte[Math.clamp(in.length() - offset, 0, OrganiserCall.ROLL_PIECE_BYTES)];
      in.seek(Math.min(offset, in.length()));
      in.readFully(piece);
      return List.of(rollHash, new ByteWriter().u64(offset).bytes(), piece);
    }
  }
}
