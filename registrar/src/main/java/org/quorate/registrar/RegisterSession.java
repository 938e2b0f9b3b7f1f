package org.quorate.registrar;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.SecretDraft;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.election.ElectionFolder;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Csv;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.Problems;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.changes.BoardOnlyChanges;
import org.quorate.registrar.changes.LostChanges;
import org.quorate.registrar.changes.TimeToVote;
import org.quorate.registrar.changes.UnansweredChanges;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.search.Lookalikes;
import org.quorate.registrar.search.MemberSearch;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.RegisterAccess;
import org.quorate.registrar.store.RegisterTurns;

/**
 * What a registrar can find out while voting is open, from her {@link Register} and the board.
 *
 * @param patience how long to wait for the board at each step
 * @param recorded what a finished record shows, if that stands in for the board
 */
public record RegisterSession(
    BoardQuery board,
    Path election,
    RegisterTurns turns,
    Duration patience,
    Consumer<String> warn,
    InstantSource clock,
    @Nullable CredentialStates recorded) {
  /** How many matches a search shows: one screen. */
  public static final int SHOWN = 20;

  private static final String UNRECORDED =
      " has a new code that is not handed out. This file cannot record it without the authorities.";

  /** What the board shows, and which of the register's changes it lacks. */
  public record View(
      CredentialStates states, LostChanges lost, TimeToVote time, boolean hasEnded) {}

  /** What a command does in its turn at the register. */
  public interface Task<T> {
    T in(Register register) throws IOException;
  }

  public static RegisterSession of(
      Path election, Path secret, Network network, Duration patience, Consumer<String> warn)
      throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    if (manifest.definition().registrars() == 0) {
      throw new IllegalStateException(
          "this election was defined by release 0.2.0, so its registrar has kept no list of"
              + " members' places, and its roll cannot be amended.");
    }
    RegisterTurns turns = new RegisterTurns(secret, manifest, network, patience, warn);
    return new RegisterSession(
        new BoardQuery(manifest, network),
        election,
        turns,
        patience,
        turns.tell,
        InstantSource.system(),
        null);
  }

  public RegisterSession withClock(InstantSource other) {
    return new RegisterSession(board, election, turns, patience, warn, other, recorded);
  }

  /** For reading only, when the nodes may be off. */
  public RegisterSession by(CredentialStates finished) {
    return new RegisterSession(board, election, turns, patience, warn, clock, finished);
  }

  /** Prints the current members who have not voted as CSV, and returns how many they are. */
  public int printWaiting(OutputStream out) throws IOException {
    // The reader may pause, so the list is made first. Millions of rows fit in memory if packed.
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    int count;
    try (Deflater quick = new Deflater(Deflater.BEST_SPEED);
        OutputStream packing = new DeflaterOutputStream(packed, quick)) {
      count = writeWaiting(packing, Csv.Reader.PROGRAM, false);
    }
    try (InputStream rows =
        new InflaterInputStream(new ByteArrayInputStream(packed.toByteArray()))) {
      rows.transferTo(out);
    }
    out.flush();
    return count;
  }

  /** The same, in a new private file that a spreadsheet can open. */
  public int saveWaiting(Path out) throws IOException {
    ElectionFolder.requireOutside(election, out);
    try (SecretDraft file = SecretDraft.open(out)) {
      int count = writeWaiting(file.stream(), Csv.Reader.SPREADSHEET, false);
      file.commitNew();
      return count;
    }
  }

  /**
   * The same for a mailer, with each member's other cells and then her code's place in the roll.
   */
  public int saveWaitingToMerge(Path out) throws IOException {
    try (SecretDraft file = SecretDraft.open(out)) {
      int count = writeWaiting(file.stream(), Csv.Reader.MAILER, true);
      file.commit();
      return count;
    }
  }

  private int writeWaiting(OutputStream out, Csv.Reader reader, boolean toMerge)
      throws IOException {
    return using(
        register -> {
          View view = catchUp(register);
          CredentialStates states = view.states();
          List<String> headings =
              new ArrayList<>(List.of("member_id", "name", "email", "language"));
          List<String> others =
              register.columns().others().stream()
                  .filter(one -> !Headings.key(one).equals("language"))
                  .toList();
          if (toMerge) {
            headings.addAll(others);
            headings.add("place of her code");
          }
          Csv csv = new Csv(out, reader, headings.toArray(String[]::new));
          int[] count = {0};
          Problems unsent = new Problems();
          register.forEachMember(
              holder -> {
                if (CodeState.of(holder, states) == CodeState.NOT_VOTED) {
                  List<String> cells =
                      new ArrayList<>(
                          List.of(
                              holder.id(),
                              holder.name(),
                              CodesFile.addressCell(holder.email()),
                              holder.language()));
                  if (toMerge) {
                    others.forEach(heading -> cells.add(holder.details().get(heading)));
                    cells.add(String.valueOf(holder.index()));
                  }
                  csv.row(cells.toArray());
                  count[0]++;
                  if (register.isUnsent(holder.index())) {
                    unsent.add(standing(holder, register, view));
                  }
                }
              });
          csv.flush();
          unsent.lines().forEach(warn);
          return count[0];
        });
  }

  /** Says in a sentence each where the member with this id stands, or all who match these words. */
  public List<String> lookUp(String query) throws IOException {
    MemberRow asked = MemberRow.named(query, "", "");
    return using(
        register -> {
          View view = catchUp(register);
          List<String> lines = new ArrayList<>();
          // The search finds an id in any case. Another near miss is only suggested.
          if (register.find(asked.id()).isEmpty()
              && new Lookalikes(register)
                  .withLikeId(asked.id()).stream()
                      .allMatch(like -> like.id().equalsIgnoreCase(asked.id()))) {
            MemberSearch.Found found = register.search(query, SHOWN);
            found.members().forEach(member -> lines.add(standing(member, register, view)));
            if (found.hasMore()) {
              lines.add("and more");
            }
          }
          return lines.isEmpty()
              ? List.of(standing(require(register, asked.id()), register, view))
              : lines;
        });
  }

  private String standing(MemberRow holder, Register register, View view) {
    CredentialStates states = view.states();
    String who = holder.describe();
    Banding banding = Banding.of(board.manifest().definition());
    if (holder.hasCode() && !banding.isSingle()) {
      who += ", in " + banding.describe(banding.bandAt(holder.index()));
    }
    who += who.equals(DisplayText.quoted(holder.id())) ? "" : ",";
    Optional<String> lacking = view.lost().about(holder.id());
    if (lacking.isPresent()) {
      return who + lacking.get();
    }
    if (CodeState.of(holder, states) == CodeState.REVOKED
        && unrecordedIds(register, states).contains(holder.id())) {
      return who + UNRECORDED;
    }
    Optional<String> renamed = register.journal().renamedTo(holder.id());
    if (renamed.isPresent()) {
      return who + " has the id " + DisplayText.quoted(renamed.get()) + " now.";
    }
    CodeState state = CodeState.of(holder, states);
    if (state == CodeState.REVOKED) {
      return who
          + (unknownCodes(register, states) > 0
              ? " had her code revoked, but a change that the journal lacks may have given her another."
              : " has no code: it was revoked.");
    }
    if (state == CodeState.VOTED) {
      return who + " has voted.";
    }
    if (view.hasEnded() && register.isUnsent(holder.index())) {
      return who + tooLate(register, holder);
    }
    if (register.journal().isHeld(holder.index())) {
      return who + " has a new code that was never handed out. `quorate roll replace` prints it.";
    }
    if (register.isUnsent(holder.index())) {
      return who
          + " has a new code that was perhaps never handed out. `quorate roll add` prints it, and"
          + " `quorate roll replace` revokes it for another.";
    }
    boolean spare = holder.index() >= board.manifest().definition().members();
    return who
        + (states.closed() ? " did not vote." : " has not voted.")
        + (spare
            ? " Her code is the latest from `roll replace` or `roll add`: the spare "
                + holder.index()
                + "."
            : "");
  }

  /**
   * The rest of a sentence about a member whose new code was still in the file when voting ended.
   */
  public static String tooLate(Register register, MemberRow member) {
    return register.journal().isHeld(member.index())
        ? " was left with no code: the board took her change, but voting ended before her new code was handed out."
        : " may have been left with no code: her new one was perhaps never handed out, and voting has ended.";
  }

  /** The members whose new codes the board has activated, and this turn cannot record. */
  private static List<String> unrecordedIds(Register register, CredentialStates states) {
    if (!register.file.onlyReads()) {
      return List.of();
    }
    ChangeJournal journal = register.journal();
    BitSet promised = journal.promised();
    return Stream.concat(
            journal.pending().values().stream(),
            journal.withdrawn().stream()
                .map(ChangeJournal.Withdrawn::change)
                .filter(one -> one.activate() != Amendment.NONE && !promised.get(one.activate())))
        .filter(one -> one.activate() != Amendment.NONE && states.activated().get(one.activate()))
        .map(one -> one.holder().id())
        .distinct()
        .toList();
  }

  public Register open() throws IOException {
    return turns.open();
  }

  public Register openToAmend() throws IOException {
    return turns.openToAmend();
  }

  /** Does a task in a turn, and again in another if a second copy of the register overtakes it. */
  public <T> T using(Task<T> task) throws IOException {
    return untilDone(this::open, task);
  }

  /** The same, for a task that changes codes. */
  public <T> T amending(Task<T> task) throws IOException {
    return untilDone(this::openToAmend, task);
  }

  public static <T> T untilDone(RegisterAccess.Call<Register> opening, Task<T> task)
      throws IOException {
    return RegisterTurns.untilNotOvertaken(
        () -> {
          try (Register register = opening.get()) {
            return task.in(register);
          }
        });
  }

  public static MemberRow require(Register register, String id) {
    return register
        .find(id)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no member %s.%s"
                        .formatted(DisplayText.quoted(id), didYouMean(register, id))));
  }

  /** A sentence to add, or nothing. */
  public static String didYouMean(Register register, String id) {
    return new Lookalikes(register)
        .withLikeId(id)
        .filter(like -> !like.id().equals(id))
        .or(() -> register.find(SecondCodes.otherFormOf(id)))
        .map(like -> " Did you mean " + DisplayText.quoted(like.id()) + "?")
        .orElse("");
  }

  /** What another command saw logged during a wait is newer than the states, and was not lost. */
  private static void markNewer(Register register, int seen, CredentialStates states) {
    register.journal().logged().stream().skip(seen).forEach(change -> change.markIn(states));
  }

  /** Asks the board, and records what it shows of any changes that were interrupted. */
  public View catchUp(Register register) throws IOException {
    return recorded == null
        ? catchUp(register, askForHead())
        : view(register, recorded, new TimeToVote(this));
  }

  /**
   * The states name no election, and a rehearsal's replicas may have these keys. A head does. Asked
   * for early, it also connects to the replicas while the journal is claimed.
   */
  public CompletableFuture<?> askForHead() {
    BoardQuestion<?> head = () -> board.highestHead(patience);
    return head.askIn(Thread::startVirtualThread);
  }

  public View catchUp(Register register, CompletableFuture<?> head) throws IOException {
    TimeToVote time = new TimeToVote(this);
    int seen = register.journal().logged().size();
    CredentialStates states =
        register.file.aside(
            () -> {
              // A replica gives its states only once it has every entry with a receipt.
              CredentialStates answer = CredentialStates.ask(board, patience);
              var _ = Futures.awaitIo(head, patience.multipliedBy(2));
              time.learnDeadline();
              return answer;
            });
    markNewer(register, seen, states);
    register.file.sawBoard(states);
    if (register.file.onlyReads()) {
      if (register.file.isAmending() && !states.closed()) {
        register.file.requireCurrent();
      }
      Problems unrecorded = new Problems();
      unrecordedIds(register, states)
          .forEach(id -> unrecorded.add(DisplayText.quoted(id) + UNRECORDED));
      unrecorded.lines().forEach(warn);
    } else {
      new UnansweredChanges(this, register, states).settle();
    }
    markNewer(register, seen, states);
    return view(register, states, time);
  }

  private View view(Register register, CredentialStates states, TimeToVote time)
      throws IOException {
    LostChanges lost = LostChanges.in(register, states);
    lost.lines().forEach(warn);
    SecondCodes.twinsIn(register).forEach(warn);
    long missed = unknownCodes(register, states);
    if (missed > 0) {
      warn.accept(
          "the board has %d new codes that %s lacks, so it does not know who holds them and leaves those members out.%s"
              .formatted(
                  missed,
                  turns.path,
                  register
                      .file
                      .whyBehind()
                      .map(why -> " It could not catch up: " + why)
                      .orElseGet(() -> new BoardOnlyChanges(register, states).advice())));
    } else if (register.journal().followed() > 0) {
      warn.accept(
          "%s was once an old copy. It took %d changes of code from the board, and may lack corrections."
              .formatted(turns.path, register.journal().followed()));
    }
    return new View(states, lost, time, states.closed() || time.hasEnded());
  }

  public void requireRequestFits(@Nullable Path request) {
    if ((request != null) != (board.manifest().definition().registrars() == 2)) {
      throw new IllegalArgumentException(
          request == null
              ? "this election has two registrars. Give --request FILE, which the first writes and the second reads."
              : "this election has one registrar, so leave out --request.");
    }
  }

  /** How many changes the journal is known to have lost. */
  public static long missedChanges(Register register, CredentialStates states) {
    return register.journal().followed() + unknownCodes(register, states);
  }

  /** How many spares the board shows as given out, to people whom this register does not know. */
  static long unknownCodes(Register register, CredentialStates states) {
    BitSet unknown = (BitSet) states.activated().clone();
    unknown.andNot(register.journal().promised());
    if (register.file.onlyReads()) {
      // Any other turn has recorded those that were signed after all.
      register.journal().withdrawn().stream()
          .mapToInt(one -> one.change().activate())
          .filter(spare -> spare != Amendment.NONE)
          .forEach(unknown::clear);
    }
    return unknown.cardinality();
  }

  /** The spares that neither the register nor the board shows as taken. */
  public static BitSet sparesLeft(Register register, CredentialStates states) {
    BitSet left = register.sparesToOffer();
    left.andNot(states.activated());
    return left;
  }
}
