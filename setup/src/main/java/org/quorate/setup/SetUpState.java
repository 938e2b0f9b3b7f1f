package org.quorate.setup;

import static java.util.stream.Collectors.joining;
import static org.quorate.setup.Invitation.AUTHORITY;
import static org.quorate.setup.Invitation.OFFICER;
import static org.quorate.setup.Invitation.REGISTRAR;
import static org.quorate.setup.Invitation.REPLICA;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Card;
import org.quorate.election.Progress;
import org.quorate.election.SetUp;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Term;
import org.quorate.setup.InvitedParties.Seat;
import org.quorate.setup.SetUpApi.Status;
import org.quorate.setup.electionfile.DefinitionSummary;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.setup.electionfile.StandIns;

/**
 * What the coordinator has gathered: cards until all are in, and then the files of the definition
 * that they and the election file give. All of it is on disk before a party is told. Thread-safe.
 */
final class SetUpState {
  private static final int SALT_BYTES = 32;

  private final Path file;
  private final String text;

  /** The definition, with stand-ins for the cards that are to come. */
  private final Definition sketch;

  private final Path state;
  private final Consumer<String> say;
  private final InvitedParties seats;
  private final StandIns standIns = new StandIns();

  private @Nullable CoordinatorFiles coordinatorFiles;

  /** Reads the election file once, and changes nothing on disk until {@link #start}. */
  SetUpState(Path file, Path state, List<String> reset, Consumer<String> say) throws IOException {
    this.file = file;
    this.state = state;
    this.say = say;
    text = ElectionFile.text(file);
    sketch = ElectionFile.read(file, text, standIns, new byte[SALT_BYTES]);
    ElectionFile.requireNoHosts(file, text);
    List<Seat> wanted = new ArrayList<>();
    for (int j = 1; j <= sketch.authorities().size(); j++) {
      Definition.Authority a = sketch.authority(j);
      wanted.add(unlessStandIn(Seat.open(AUTHORITY, j, a.name(), a.counter()), Card.of(a)));
    }
    for (int r = 1; r <= sketch.replicas().size(); r++) {
      Definition.Replica replica = sketch.replica(r);
      wanted.add(
          unlessStandIn(
              Seat.open(REPLICA, r, replica.name(), replica.sequencer()), Card.of(replica)));
    }
    if (standIns.stoodInFor(OFFICER, 1)) {
      wanted.add(Seat.open(OFFICER, 1, "", ""));
    }
    if (standIns.stoodInFor(OFFICER, ElectionFile.PAPER_OFFICER)) {
      wanted.add(Seat.open(OFFICER, ElectionFile.PAPER_OFFICER, "", "paper"));
    }
    if (sketch.registrars() == 2) {
      // The address is how a renamed seat is found, so neither may pass for the other or for a sole
      // one.
      wanted.add(Seat.open(REGISTRAR, 1, "1", "first"));
      wanted.add(Seat.open(REGISTRAR, 2, "2", "second"));
    } else {
      wanted.add(Seat.open(REGISTRAR, 1, "", ""));
    }
    seats = new InvitedParties(state.resolve("seats.json"), wanted, reset);
    Path earlier = state.resolve(seats.definition());
    if (!seats.definition().isEmpty() && Files.exists(earlier) && allJoined()) {
      Definition kept = SetUp.readDefinition(earlier);
      if (DefinitionSummary.fingerprint(withPaperVersionOf(kept, define(seats.all(), kept.salt())))
          .equals(seats.definition())) {
        coordinatorFiles = CoordinatorFiles.of(state, kept);
      } else if (kept.version() < sketch.version()) {
        say.accept(
            ("An older release of Quorate began this set-up, with ballots of version %d. It starts"
                    + " again in version %d, and every party must confirm anew. If that election"
                    + " was signed and is to be held, stop now: it needs no coordinator.")
                .formatted(kept.version(), sketch.version()));
      }
    }
    if (coordinatorFiles == null) {
      ElectionFile.requireFitToSign(file, sketch, Instant.now());
    }
  }

  private Seat unlessStandIn(Seat seat, Card card) {
    return standIns.made(card) ? seat : seat.withCard(card);
  }

  private Definition define(List<Seat> given, byte[] salt) throws IOException {
    ElectionFile.Cards cards =
        (role, number) ->
            given.stream()
                .filter(seat -> seat.role().equals(role) && seat.number() == number)
                .flatMap(seat -> seat.joinedWith().stream())
                .findFirst()
                .orElseGet(() -> standIns.of(role, number));
    return ElectionFile.read(file, text, cards, salt);
  }

  synchronized void start() throws IOException {
    seats.setDefinition(coordinatorFiles == null ? "" : coordinatorFiles.hash());
    defineOnceAllHaveJoined();
  }

  private void defineOnceAllHaveJoined() throws IOException {
    if (coordinatorFiles == null && allJoined()) {
      CoordinatorFiles fresh =
          CoordinatorFiles.of(state, define(seats.all(), Entropy.bytes(SALT_BYTES)));
      SetUp.define(fresh.dir(), fresh.definition(), Progress.NONE);
      seats.setDefinition(fresh.hash());
      coordinatorFiles = fresh;
    }
  }

  private boolean allJoined() {
    return seats.find(SetUpState::lacksCard).isEmpty();
  }

  private static boolean lacksCard(Seat seat) {
    return seat.card().isEmpty() && !seat.role().equals(REGISTRAR);
  }

  synchronized List<Seat> seats() {
    return seats.all();
  }

  synchronized Optional<Seat> seat(String token) {
    return seats.withToken(token);
  }

  synchronized Optional<CoordinatorFiles> coordinatorFiles() {
    return Optional.ofNullable(coordinatorFiles);
  }

  /** A seat keeps its first card, so that whoever uses another's invitation is noticed. */
  synchronized void join(Seat seat, Card card) throws IOException {
    Optional<Card> known = seat.joinedWith();
    if (known.isPresent() && !known.get().equals(card)) {
      throw new IllegalArgumentException(
          "%s has joined with other keys, %s. Use their file. If it is lost, or they are not yours, ask the organiser to --reset your seat."
              .formatted(seat.who(), known.get().fingerprint()));
    }
    if (known.isEmpty()) {
      if (!card.role().equals(seat.role())) {
        throw new IllegalArgumentException(
            "the invitation is for " + seat.who() + ", and the keys are not.");
      }
      Seat joined = seat.withCard(card);
      // Refuses keys that are not valid, or that another party has.
      var _ =
          define(
              seats.all().stream().map(s -> s.equals(seat) ? joined : s).toList(),
              new byte[SALT_BYTES]);
      seats.update(joined);
      say.accept(seat.who() + " joined, with keys " + card.fingerprint());
    }
    defineOnceAllHaveJoined();
  }

  synchronized void done(Seat seat, String hash) throws IOException {
    seats.update(seat.withDone(hash));
  }

  /** The files that this party alone may write. */
  List<String> filesOf(Seat seat) {
    List<String> files = new ArrayList<>();
    if (seat.role().equals(REGISTRAR)) {
      files.addAll(SetUpApi.halves(sketch, seat.number()));
      if (seat.number() == 1) {
        files.add(SetUpApi.ROLL);
      }
    } else if (seat.role().equals(AUTHORITY)) {
      files.addAll(SetUp.partFiles(sketch, seat.number()));
      files.add(SetUpApi.signature(seat.number()));
    }
    return files;
  }

  /** Its {@code waiting} is empty once every party has the finished election. */
  Status status() {
    return status(0);
  }

  /** The same, for the party with this number. */
  synchronized Status status(int number) {
    String hash = coordinatorFiles == null ? "" : coordinatorFiles.hash();
    List<String> files = coordinatorFiles == null ? List.of() : coordinatorFiles.files();
    Map<String, Predicate<Seat>> steps = new LinkedHashMap<>();
    steps.put("to join", SetUpState::lacksCard);
    for (int part = 0; part < SetUpApi.halves(sketch, 1).size(); part++) {
      int step = part;
      steps.put(
          step == 0 ? "to confirm and commit to a half of the roll" : "to send a half of the roll",
          s ->
              s.role().equals(REGISTRAR)
                  && !files.contains(SetUpApi.halves(sketch, s.number()).get(step)));
    }
    steps.put(
        "to confirm and send the roll",
        s -> filesOf(s).contains(SetUpApi.ROLL) && !files.contains(SetUpApi.ROLL));
    steps.put(
        "to confirm and send an escrow key",
        s -> s.role().equals(AUTHORITY) && !files.containsAll(SetUp.partFiles(sketch, s.number())));
    steps.put("to sign", s -> !files.containsAll(filesOf(s)));
    steps.put("to fetch the finished election", s -> !s.done().equals(hash));
    for (var step : steps.entrySet()) {
      String late =
          seats.all().stream().filter(step.getValue()).map(Seat::who).collect(joining(", "));
      if (!late.isEmpty()) {
        return new Status(hash, number, files, "Waiting for these " + step.getKey() + ": " + late);
      }
    }
    return new Status(hash, number, files, "");
  }

  /** A set-up that an earlier release began goes on under the rules that its parties have seen. */
  private static Definition withPaperVersionOf(Definition kept, Definition now) {
    return now.paperVoting()
        .filter(_ -> kept.paperVersion() > 0)
        .map(
            paper ->
                now.with(
                    Term.PAPER_VOTING,
                    new PaperVoting(paper.key(), paper.minimum(), kept.paperVersion())))
        .orElse(now);
  }
}
