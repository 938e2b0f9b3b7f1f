package org.quorate.registrar.changes;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.SecretDraft;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.election.DisplayText;
import org.quorate.election.ElectionFolder;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.RegisterSession;
import org.quorate.registrar.changes.ChangePlan.Requests;
import org.quorate.registrar.migration.SecondCodes;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Register;
import org.quorate.registrar.store.Register.Change;
import org.quorate.registrar.store.RegisterAccess;

/**
 * Replaces, adds or revokes members' codes. What a crash at each step leaves, for the same command
 * to finish:
 *
 * <ol>
 *   <li>Check every member against the register and the board. Nothing has changed.
 *   <li>Journal each change with its spare. The next run posts the very same entry.
 *   <li>Journal the signed entries, post them, and journal what became of each. The log applies one
 *       whole or not at all.
 *   <li>Journal that the new codes are leaving, and hand them out. The next run only erases them if
 *       it finds them in its file. Otherwise it adds a member with the same code, but replaces a
 *       code with yet another: someone may know that one, and a replacement must revoke it.
 *   <li>Erase them.
 * </ol>
 *
 * <p>The authorities store each line before the next step, so any copy of the register can finish.
 * A run that another copy overtakes begins again, as after a crash.
 */
public final class Amender {
  /** The three commands. */
  public enum Action {
    REPLACE,
    ADD,
    REVOKE;

    public static Action of(Change change) {
      if (!change.holder().hasCode()) {
        return ADD;
      }
      return change.activate() == Amendment.NONE ? REVOKE : REPLACE;
    }

    String command() {
      return "`quorate roll " + name().toLowerCase(Locale.ROOT) + "`";
    }
  }

  /**
   * What the registrar allows that would otherwise be refused as a likely mistake.
   *
   * @param unlike the ids of members whom a newcomer resembles, and is known not to be
   * @param cancel whether a replacement also cancels the envelopes of her earlier letters
   */
  public record Permit(boolean anotherPerson, boolean move, List<String> unlike, boolean cancel) {
    public static final Permit NONE = new Permit(false, false, List.of(), false);

    /** Add a member despite the {@link DuplicateWarnings} that an earlier run has shown. */
    public static final Permit ANOTHER_PERSON = new Permit(true, false, List.of(), false);

    /** Give her a code of the section and weight that her cells name, if hers is of others. */
    public static final Permit MOVE = new Permit(false, true, List.of(), false);

    public static Permit otherThan(List<String> ids) {
      return new Permit(false, false, ids, false);
    }

    public Permit cancellingIf(boolean letters) {
      return new Permit(anotherPerson, move, unlike, letters);
    }
  }

  /** A member's new code, from registrar 1 or 2 of two, or 0 for the only one. */
  public record NewCode(MemberRow holder, String code, int registrar) {}

  /** Gets the new codes to the registrar for good. They are erased when it returns. */
  public interface Delivery {
    /** A file of codes that is in the way. */
    record Earlier(Path file, Set<String> codes) {}

    void deliver(List<NewCode> codes) throws IOException;

    /** Runs {@code leaving} as late as it can, but before anyone could see a code. */
    default void deliver(List<NewCode> codes, SecretDraft.Step leaving) throws IOException {
      leaving.run();
      deliver(codes);
    }

    /** False if the codes have further to go, and the caller erases them once they have. */
    default boolean isFinal() {
      return true;
    }

    /** The file of codes that it writes, which the mailer takes. */
    default Optional<Path> file() {
      return Optional.empty();
    }

    default Optional<Earlier> earlier() throws IOException {
      return Optional.empty();
    }
  }

  /**
   * What became of the members.
   *
   * @param done each one who has a new code, or has none any more
   * @param requested a line for each one who waits for the second registrar; then no code was
   *     handed out
   * @param refusals a sentence for each one whom the board would not amend
   */
  public record Report(
      List<MemberRow> done, List<String> requested, List<String> refusals, long sparesLeft) {}

  private final RegisterSession desk;
  private final Manifest manifest;
  private final Action action;
  private final Permit permit;
  private final @Nullable Path requestFile;

  /**
   * @param requestFile with two registrars, what the first writes and the second reads
   */
  public Amender(RegisterSession desk, Action action, Permit permit, @Nullable Path requestFile) {
    desk.requireRequestFits(requestFile);
    this.requestFile = requestFile;
    this.desk = desk;
    this.manifest = desk.board().manifest();
    this.action = action;
    this.permit = permit;
  }

  public Action action() {
    return action;
  }

  /** A mistake about any of the members, who must all differ, changes nothing for any of them. */
  public Report run(List<MemberRow> members, Delivery delivery) throws IOException {
    CompletableFuture<?> head = desk.askForHead();
    return desk.amending(
        register -> run(register, desk.catchUp(register, head), members, delivery, null));
  }

  /** Replaces the code of the member who has had this id, and gives her the id and details here. */
  public Report rename(String former, MemberRow member, Delivery delivery) throws IOException {
    MemberRow before = MemberRow.named(former, "", "");
    IdChange change = new IdChange(before.id(), member.id());
    CompletableFuture<?> head = desk.askForHead();
    return desk.amending(
        register -> run(register, desk.catchUp(register, head), List.of(member), delivery, change));
  }

  /** The same for a {@link LaterList}. */
  public Report run(MemberList list, Delivery delivery) throws IOException {
    CompletableFuture<?> head = desk.askForHead();
    return desk.amending(
        register -> {
          LaterList later = new LaterList(list, desk.warn());
          if (action != Action.ADD) {
            later.requireSameMembers(register::nameOf);
          }
          List<MemberRow> members =
              action == Action.REVOKE
                  ? later.ids().stream().map(register::newcomer).toList()
                  : later.members(register);
          return run(register, desk.catchUp(register, head), members, delivery, null);
        });
  }

  public Report run(
      Register register,
      RegisterSession.View view,
      List<MemberRow> members,
      Delivery delivery,
      @Nullable IdChange idChange)
      throws IOException {
    CredentialStates states = view.states();
    List<String> ids = new ArrayList<>(members.stream().map(MemberRow::id).toList());
    if (idChange != null) {
      ids.add(idChange.former());
    }
    DuplicateWarnings doubts =
        new DuplicateWarnings(register, desk.turns().path, permit.anotherPerson());
    view.lost().requireNoneInTheWay(ids, action == Action.ADD, doubts);
    Optional<Delivery.Earlier> earlier = delivery.earlier();
    if (earlier.isPresent()) {
      return finish(register, states, members, earlier.get());
    }
    IdChange toMake = idChange == null || idChange.isDoneIn(register) ? null : idChange;
    List<MemberRow> asKnown =
        toMake == null ? members : List.of(members.getFirst().withId(toMake.former()));
    boolean proposes = requestFile != null && register.signer.number() == 1;
    Requests requests = requestsFor(register);

    List<String> refusals = new ArrayList<>();
    List<Change> superseded =
        new SupersededRequests(register, action, permit.move(), toMake, requests)
            .among(asKnown).stream()
                .filter(begun -> requestFile != null || SecondCodes.bars(register, begun))
                .toList();
    ChangePlan plan =
        inPlaceOf(
            superseded,
            register,
            () -> {
              if (toMake != null) {
                toMake.requirePossible(register);
              }
              ChangePlan made =
                  new ChangePlan(desk, register, view, action, permit, doubts, requests, toMake);
              refusals.addAll(
                  made.begin(withoutNewcomersOf(superseded, register, asKnown), delivery));
              return made;
            });
    Map<String, Change> pending = register.journal().pending();
    List<Change> changes =
        asKnown.stream().map(MemberRow::id).filter(pending::containsKey).map(pending::get).toList();
    if (requestFile != null && proposes && !changes.isEmpty()) {
      return propose(requestFile, register, states, changes, refusals);
    }
    if (requestFile != null && proposes && !superseded.isEmpty()) {
      AmendmentRequest.write(requestFile, List.of());
      desk.warn()
          .accept(
              "if the second registrar has begun that, she runs this command too, with "
                  + requestFile
                  + ".");
    }
    List<String> unmade = new ChangePoster(desk, register, plan).post(changes);
    if (refusals.addAll(unmade)) {
      states = register.file.aside(() -> CredentialStates.ask(desk.board(), desk.patience()));
    }
    List<MemberRow> withNewCodes =
        plan.withNewCodes(toMake == null || toMake.isDoneIn(register) ? members : List.of());
    if (!withNewCodes.isEmpty() && (states.closed() || plan.time.hasEnded())) {
      withNewCodes.forEach(
          member ->
              refusals.add(
                  DisplayText.quoted(member.id()) + RegisterSession.tooLate(register, member)));
      withNewCodes = List.of();
    } else if (!withNewCodes.isEmpty() && plan.time.isPastDeadline()) {
      desk.warn().accept(plan.time.mustHurry());
    }
    List<MemberRow> done =
        action == Action.REVOKE
            ? changes.stream()
                .map(Change::holder)
                .filter(holder -> !RegisterSession.require(register, holder.id()).hasCode())
                .toList()
            : handOut(register, withNewCodes, delivery);
    return new Report(done, List.of(), refusals, sparesLeft(register, states));
  }

  /** What the first registrar asks, if this is the second. */
  private @Nullable Requests requestsFor(Register register) throws IOException {
    if (requestFile == null) {
      return null;
    }
    if (register.signer.number() == 1) {
      AmendmentRequest.requirePlace(requestFile, desk.election());
      return null;
    }
    return new Requests(
        requestFile, AmendmentRequest.read(requestFile, ElectionFolder.open(desk.election())));
  }

  /** Withdraws these requests, unless the plan that is to take their place is refused. */
  private ChangePlan inPlaceOf(
      List<Change> superseded, Register register, RegisterAccess.Call<ChangePlan> planning)
      throws IOException {
    if (superseded.isEmpty()) {
      return planning.get();
    }
    List<ChangePlan> made = new ArrayList<>();
    register.file.atOnce(
        () -> {
          register.withdraw(superseded);
          made.add(planning.get());
        });
    for (Change change : superseded) {
      desk.warn()
          .accept(
              "the earlier request of %s for %s is withdrawn."
                  .formatted(
                      Action.of(change).command(), DisplayText.quoted(change.holder().id())));
    }
    return made.getFirst();
  }

  /** A newcomer whose addition this run or an earlier one has withdrawn has no code to revoke. */
  private List<MemberRow> withoutNewcomersOf(
      List<Change> withdrawn, Register register, List<MemberRow> members) {
    Stream<Change> earlier =
        register.journal().withdrawn().stream()
            .map(ChangeJournal.Withdrawn::change)
            .filter(one -> register.find(one.holder().id()).isEmpty())
            .filter(one -> register.journal().pending(one.holder().id()).isEmpty())
            .filter(one -> register.journal().renamedTo(one.holder().id()).isEmpty());
    Set<String> ids =
        Stream.concat(withdrawn.stream(), earlier)
            .map(Change::holder)
            .filter(one -> action == Action.REVOKE && !one.hasCode())
            .map(MemberRow::id)
            .collect(Collectors.toSet());
    return members.stream().filter(one -> !ids.contains(one.id())).toList();
  }

  private static Report propose(
      Path file,
      Register register,
      CredentialStates states,
      List<Change> changes,
      List<String> refusals)
      throws IOException {
    AmendmentRequest.write(
        file, changes.stream().map(change -> request(register, change)).toList());
    List<MemberRow> named = changes.stream().map(register::after).toList();
    return new Report(List.of(), described(named), refusals, sparesLeft(register, states));
  }

  private List<MemberRow> handOut(Register register, List<MemberRow> members, Delivery delivery)
      throws IOException {

    int registrar = requestFile == null ? 0 : register.signer.number();
    List<NewCode> codes = new ArrayList<>();
    for (MemberRow holder : members) {
      Credential spare = register.spare(holder.index());
      codes.add(new NewCode(holder, spare.code(manifest), registrar));
    }
    warnOfEmptyColumns(codes);
    delivery.deliver(
        codes,
        () -> {
          register.handing(members);
          if (delivery.isFinal()) {
            register.file.letGo();
          }
        });
    if (delivery.isFinal()) {
      try {
        register.file.regardless(
            () -> register.erase(members.stream().map(MemberRow::index).toList()));
      } catch (IOException e) {
        desk.warn()
            .accept(
                "the new codes are good, but your file could not erase them: " + e.getMessage());
      }
    }
    return members;
  }

  private static List<String> described(List<MemberRow> members) {
    return members.stream().map(MemberRow::describe).toList();
  }

  private void warnOfEmptyColumns(List<NewCode> codes) {
    if (action == Action.ADD && !codes.isEmpty()) {
      List<String> empty =
          codes.getFirst().holder().details().headings().stream()
              .filter(
                  heading ->
                      codes.stream()
                          .allMatch(code -> code.holder().details().get(heading).isEmpty()))
              .toList();
      if (!empty.isEmpty()) {
        desk.warn()
            .accept(
                "mails and letters to those added will have nothing for "
                    + DisplayText.quoted(empty)
                    + ".");
      }
    }
  }

  /** Finishes a run that died after writing this file. Any other file in the way is an error. */
  private Report finish(
      Register register, CredentialStates states, List<MemberRow> members, Delivery.Earlier earlier)
      throws IOException {
    Set<Integer> written = new HashSet<>();
    for (String code : earlier.codes()) {
      try {
        written.add(Credential.parse(manifest, code).member());
      } catch (IllegalArgumentException ofAnotherElection) {
        throw new FileAlreadyExistsException(earlier.file().toString());
      }
    }
    List<MemberRow> done = new ArrayList<>();
    List<String> refusals = new ArrayList<>();
    for (MemberRow asked : members) {
      MemberRow holder = register.find(asked.id()).orElse(asked);
      if (written.contains(holder.index())) {
        done.add(holder);
      } else {
        refusals.add(
            ChangePoster.bar(holder, states)
                .orElse(
                    "%s has no new code in %s."
                        .formatted(DisplayText.quoted(asked.id()), earlier.file())));
      }
    }
    if (done.size() < written.size()
        || done.stream().noneMatch(holder -> register.isUnsent(holder.index()))) {
      throw new FileAlreadyExistsException(earlier.file().toString());
    }
    for (MemberRow asked : members) {
      register
          .find(asked.id())
          .filter(holder -> written.contains(holder.index()))
          .ifPresent(
              holder ->
                  ChangePlan.requireSameDetails(asked.over(holder, register.banding), holder));
    }
    register.erase(done.stream().map(MemberRow::index).toList());
    desk.warn()
        .accept(
            "this only finishes the command that wrote %s, and the codes in it stay good. To revoke them, run it with another file."
                .formatted(earlier.file()));
    return new Report(done, List.of(), refusals, sparesLeft(register, states));
  }

  private static long sparesLeft(Register register, CredentialStates states) {
    return RegisterSession.sparesLeft(register, states).cardinality();
  }

  private static AmendmentRequest request(Register register, Change change) {
    return new AmendmentRequest(
        register.journal().idToBe(change.holder().id()),
        change.amendment(),
        register.signer.signature(change));
  }
}
