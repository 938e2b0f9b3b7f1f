package org.quorate.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.election.Card;
import org.quorate.election.ElectionFolder;
import org.quorate.election.HexFields;
import org.quorate.election.RollHalves;
import org.quorate.election.SetUp;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.InvitedParties.Seat;
import org.quorate.setup.SetUpApi.Status;
import org.quorate.setup.electionfile.DefinitionSummary;

/**
 * The organiser's side of a set-up. It can be stopped at any time: started again it goes on, or, if
 * the election file has changed, begins a new definition with the same invitations and cards.
 */
public final class Coordinator {
  private static final String KEY_KIND = "coordinator-key";
  private static final String INVITATIONS = "invitations.txt";
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  /** Lets the answer to the last party out before the port closes. */
  private static final Duration LINGER = Duration.ofSeconds(1);

  private static final Pattern FILE_PATH =
      Pattern.compile("(/set-up/1/\\w+/)([0-9a-f]{64})/(\\d{1,15})/(.+)");

  private final SetUpState setUpState;
  private final Path election;
  private final Operator operator;

  private Coordinator(SetUpState setUpState, Path election, Operator operator) {
    this.setUpState = setUpState;
    this.election = election;
    this.operator = operator;
  }

  /**
   * Blocks until every party has the finished election, which is then in {@code election} too. Its
   * own state is in a private folder beside that one.
   *
   * @param address the host and port at which the parties reach this machine
   * @param reset the parties whose invitations and cards are made void
   */
  public static Manifest run(
      Path file, Path election, String address, List<String> reset, Operator operator)
      throws IOException, InterruptedException {
    Path kept = SetUpFiles.beside(election, ".coordinator").resolve(INVITATIONS);
    return run(
        file,
        election,
        address,
        reset,
        operator,
        invited ->
            operator.say(
                "Give each party its own line, for `quorate node` or `quorate election join`. They are also in %s.\n\n%s"
                    .formatted(kept, lines(invited))));
  }

  /** The same, where {@code invite} gets each party's invitation once it can be used. */
  public static Manifest run(
      Path file,
      Path election,
      String address,
      List<String> reset,
      Operator operator,
      Consumer<Map<String, Invitation>> invite)
      throws IOException, InterruptedException {
    requireAddress(address);
    Optional<Manifest> earlier = SetUpFiles.finished(election);
    try (DataFolder state = DataFolder.open(SetUpFiles.beside(election, ".coordinator"));
        ExecutorService files = Executors.newSingleThreadExecutor();
        Network network = HttpNetwork.client(1)) {
      SetUpState setUpState = new SetUpState(file, state.path(), reset, operator::say);
      if (earlier.isPresent()
          && !setUpState
              .status()
              .definition()
              .equals(DefinitionSummary.fingerprint(earlier.get().definition()))) {
        operator.confirm(
            election
                + " holds a signed election that differs from this file. Its codes will not work in the new one. Replace it?");
      }
      Coordinator coordinator = new Coordinator(setUpState, election, operator);
      TlsIdentity identity = identity(state.resolve("key"));
      setUpState.start();
      network.listen(
          ListenOptions.open(address, identity, SetUpApi.PIECE_BYTES),
          request -> coordinator.handle(request, files));
      Endpoint here = new Endpoint(address, identity.pin());
      Map<String, Invitation> invited = new LinkedHashMap<>();
      setUpState
          .seats()
          .forEach(
              seat -> invited.put(seat.who(), new Invitation(here, seat.role(), seat.token())));
      PendingFile.replaceSecret(state.resolve(INVITATIONS), lines(invited).getBytes(UTF_8));
      invite.accept(invited);
      return coordinator.watch(state.resolve("finished"));
    }
  }

  /** The definition that the set-up of this folder has reached, if any. */
  public static Optional<Definition> definitionFor(Path election) throws IOException {
    Path state = SetUpFiles.beside(election, ".coordinator");
    String hash =
        new InvitedParties(state.resolve("seats.json"), List.of(), List.of()).definition();
    return hash.isEmpty() || !Files.exists(state.resolve(hash))
        ? Optional.empty()
        : Optional.of(SetUp.readDefinition(state.resolve(hash)));
  }

  private static TlsIdentity identity(Path file) throws IOException {
    if (!Files.exists(file)) {
      new HexFields(KEY_KIND).put("tls", TlsIdentity.generate().encode()).writeSecret(file);
    }
    return HexFields.read(file, fields -> TlsIdentity.decode(fields.expect(KEY_KIND).get("tls")));
  }

  public static void requireAddress(String address) {
    if (!address.matches("[\\w.:\\[\\]-]+:[1-9]\\d{0,4}")
        || address.startsWith("0.0.0.0:")
        || address.startsWith("[::]:")) {
      throw new IllegalArgumentException(
          "--address must be the host:port at which the others reach this machine.");
    }
  }

  private static String lines(Map<String, Invitation> invited) {
    return invited.entrySet().stream()
        .map(one -> one.getKey() + "\t" + one.getValue().text() + "\n")
        .collect(joining());
  }

  private Manifest watch(Path scratch) throws IOException, InterruptedException {
    String waiting = "";
    boolean shown = false;
    Manifest manifest = null;
    while (true) {
      Status status = setUpState.status();
      CoordinatorFiles coordinatorFiles = setUpState.coordinatorFiles().orElse(null);
      if (coordinatorFiles != null && !shown) {
        shown = true;
        operator.say(
            DefinitionSummary.of(coordinatorFiles.definition(), Instant.now())
                + "\nDefinition "
                + coordinatorFiles.hash());
      }
      if (coordinatorFiles != null
          && manifest == null
          && status.files().containsAll(SetUpApi.allFiles(coordinatorFiles.definition()))) {
        manifest = finish(coordinatorFiles, scratch);
      }
      if (manifest != null && status.waiting().isEmpty()) {
        Thread.sleep(LINGER);
        return manifest;
      }
      if (!status.waiting().equals(waiting)) {
        waiting = status.waiting();
        operator.say(waiting);
      }
      Thread.sleep(LOOK_EVERY);
    }
  }

  private Manifest finish(CoordinatorFiles coordinatorFiles, Path scratch) throws IOException {
    Manifest manifest = SetUp.open(coordinatorFiles.dir(), operator.progress()).assemble();
    if (SetUpFiles.finished(election).filter(m -> m.idHex().equals(manifest.idHex())).isEmpty()) {
      PathUtils.deleteDirectory(PendingFile.createFolder(scratch));
      ElectionFolder.open(coordinatorFiles.dir()).copyTo(scratch);
      SetUpFiles.install(scratch, election, operator::say);
    }
    operator.say("Election id " + manifest.idHex());
    return manifest;
  }

  private CompletableFuture<Response> handle(Request request, ExecutorService files) {
    int slash = request.path().indexOf('/', 1);
    String token = slash < 0 ? "" : request.path().substring(1, slash);
    if (setUpState.seat(token).isEmpty()) {
      return Response.text(
              403, "it does not know this invitation. Ask the organiser for your current one.")
          .now();
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return answer(
                request, request.path().substring(slash), setUpState.seat(token).orElseThrow());
          } catch (IOException e) {
            operator.say("cannot serve a party: " + e);
            throw new UncheckedIOException(e);
          }
        },
        files);
  }

  private Response answer(Request request, String route, Seat seat) throws IOException {
    boolean post = request.method().equals("POST");
    if (post && route.equals(SetUpApi.JOIN)) {
      if (!seat.role().equals(Invitation.REGISTRAR)) {
        setUpState.join(seat, Card.decode(request.body()));
      }
      return Response.json(setUpState.status(seat.number()));
    }
    CoordinatorFiles coordinatorFiles = setUpState.coordinatorFiles().orElse(null);
    if (coordinatorFiles != null && post && route.equals(SetUpApi.DONE + coordinatorFiles.hash())) {
      setUpState.done(seat, coordinatorFiles.hash());
      return Response.text(200, "");
    }
    Matcher path = FILE_PATH.matcher(route);
    if (coordinatorFiles == null
        || !path.matches()
        || !path.group(2).equals(coordinatorFiles.hash())) {
      return Response.text(SetUpApi.STALE, "that is not the current definition");
    }
    long number = Long.parseLong(path.group(3));
    String name = path.group(4);
    if (name.startsWith(RollHalves.FOLDER) && !seat.role().equals(Invitation.REGISTRAR)) {
      return Response.text(403, "that file is for the registrars.");
    }
    if (!post) {
      return Response.ok(coordinatorFiles.read(name, number));
    }
    if (!setUpState.filesOf(seat).contains(name)) {
      return Response.text(403, "that file is not yours to send.");
    }
    if (path.group(1).equals(SetUpApi.COMMIT)) {
      return Response.text(
          coordinatorFiles.commit(name, number, request.body()) ? 200 : SetUpApi.STALE, "");
    }
    coordinatorFiles.write(name, number, request.body());
    return Response.text(200, "");
  }
}
