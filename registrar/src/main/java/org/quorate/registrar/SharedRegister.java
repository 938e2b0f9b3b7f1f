package org.quorate.registrar;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.memberlist.Banding;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.DeskRefusal.Reason;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.changes.IdChange;
import org.quorate.registrar.search.Likeness;
import org.quorate.registrar.search.Lookalikes;
import org.quorate.registrar.search.MemberSearch;
import org.quorate.registrar.search.RegisterReaders;
import org.quorate.registrar.store.Register;

/**
 * A {@link RegisterSession} that stays open for many clerks. Searches go straight to the index. New
 * codes are made by the commands' {@link Amender}, for all who are waiting in one turn at the
 * register, so the commands still work beside it. Any thread may use it.
 */
public final class SharedRegister implements AutoCloseable {
  /**
   * What the board and the register showed at the end of a turn.
   *
   * @param olderCodes the members who stand at an older code, since the board lost their change
   */
  private record Snapshot(
      Instant at,
      CredentialStates states,
      BitSet unsent,
      Set<String> changing,
      Set<String> renamed,
      Map<String, Integer> olderCodes,
      BitSet sparesLeft,
      boolean isOldCopy,
      boolean lacksMembers,
      boolean hasEnded) {}

  private record Order(MemberRow seen, boolean cancels, CompletableFuture<Amender.NewCode> code) {}

  /** Keeps the codes for the caller, who has them erased once they are mailed. */
  private final class Collected implements Amender.Delivery {
    final Map<String, Amender.NewCode> codes = new HashMap<>();

    @Override
    public void deliver(List<Amender.NewCode> fresh) {
      fresh.forEach(code -> codes.put(code.holder().id(), code));
      fresh.forEach(code -> onTheirWay.add(code.holder().index()));
    }

    @Override
    public boolean isFinal() {
      return false;
    }
  }

  private interface Step {
    void take(Register register) throws IOException;
  }

  public final RegisterSession desk;
  private final RegisterReaders readers;
  public final Banding banding;
  private final Queue<Order> orders = new ConcurrentLinkedQueue<>();

  /** The new codes that have been mailed, and that the next turn erases. */
  private final Set<Integer> mailed = ConcurrentHashMap.newKeySet();

  /** The new codes that this run has made and not erased, unless their mail has failed. */
  private final Set<Integer> onTheirWay = ConcurrentHashMap.newKeySet();

  private final ExecutorService amending = Executors.newSingleThreadExecutor();
  private final AtomicLong snapshots = new AtomicLong();
  private volatile @Nullable Snapshot snapshot;
  private volatile List<DeskProposal> proposals = List.of();
  private volatile List<String> returned = List.of();

  public SharedRegister(RegisterSession desk) throws IOException {
    this.desk = desk;
    readers = new RegisterReaders(desk.turns());
    banding = Banding.of(definition());
    turn(_ -> {});
  }

  public Definition definition() {
    return desk.board().manifest().definition();
  }

  private void turn(Step step) throws IOException {
    turn(false, step);
  }

  /** The step is taken again if another copy of the register overtakes it. */
  private void turn(boolean amends, Step step) throws IOException {
    RegisterSession.Task<Boolean> task =
        register -> {
          if (!register.file.onlyReads()) {
            List<Integer> sent = List.copyOf(mailed);
            register.erase(sent);
            sent.forEach(mailed::remove);
          }
          step.take(register);
          proposals = List.copyOf(register.journal().proposals().values());
          returned =
              register.journal().returned().stream()
                  .filter(register::isUnsent)
                  .flatMap(code -> register.journal().holderOf(code).stream())
                  .toList();
          return true;
        };
    var _ = amends ? desk.amending(task) : desk.using(task);
  }

  /** Asks the board afresh, and takes in what commands have done. */
  public void refresh() throws IOException {
    turn(
        register -> {
          // These need no board.
          proposals = List.copyOf(register.journal().proposals().values());
          long before = snapshots.get();
          RegisterSession.View view = desk.catchUp(register);
          // Another turn may have had a later answer meanwhile.
          if (snapshots.get() == before) {
            remember(register, view);
          }
        });
  }

  private void remember(Register register, RegisterSession.View view) {
    snapshots.incrementAndGet();
    Set<String> changing = new HashSet<>(register.journal().pending().keySet());
    changing.addAll(view.lost().openIds());
    BitSet unsent = register.unsentSpares();
    unsent.andNot(register.freeSpares());
    snapshot =
        new Snapshot(
            desk.clock().instant(),
            view.states(),
            unsent,
            changing,
            register.journal().givenUp(),
            register.olderCodes(),
            RegisterSession.sparesLeft(register, view.states()),
            RegisterSession.missedChanges(register, view.states()) > 0,
            RegisterSession.unknownCodes(register, view.states()) > 0,
            view.hasEnded());
    onTheirWay.removeIf(index -> !register.isUnsent(index));
  }

  /** What the board last showed. */
  public record Heard(Instant at, CredentialStates states, BitSet sparesLeft) {}

  public Optional<Heard> heard() {
    return Optional.ofNullable(snapshot)
        .map(last -> new Heard(last.at, last.states, last.sparesLeft));
  }

  public MemberSearch.Found search(String query) throws IOException {
    return readers.search(query);
  }

  public Optional<MemberRow> find(String id) throws IOException {
    return readers.find(id);
  }

  /** Empty until the board has answered. */
  public Optional<CodeState> stateOf(MemberRow stored) {
    Snapshot last = snapshot;
    if (last == null) {
      return Optional.empty();
    }
    MemberRow member = stored.at(last.olderCodes.getOrDefault(stored.id(), stored.index()));
    CodeState state = CodeState.of(member, last.states);
    if (last.changing.contains(member.id())) {
      state = CodeState.CHANGING;
    } else if (last.renamed.contains(member.id())) {
      state = CodeState.RENAMED;
    } else if (state == CodeState.REVOKED && last.lacksMembers) {
      state = CodeState.UNKNOWN;
    } else if (state == CodeState.NOT_VOTED
        && last.unsent.get(member.index())
        && !onTheirWay.contains(member.index())) {
      state = last.hasEnded ? CodeState.UNSENT_TOO_LATE : CodeState.UNSENT;
    }
    return Optional.of(state);
  }

  /**
   * Revokes her code for a new one, unless her record is no longer as it was seen. So of two clerks
   * who act on one member, one is refused.
   */
  public Amender.NewCode replace(MemberRow seen) throws IOException {
    return replace(seen, false);
  }

  /** The same, and if it {@code cancels}, the envelopes of her earlier letters no longer count. */
  public Amender.NewCode replace(MemberRow seen, boolean cancels) throws IOException {
    DeskRefusal.unless(definition().registrars() == 1, Reason.TWO_REGISTRARS);
    Order order = new Order(seen, cancels, new CompletableFuture<>());
    orders.add(order);
    amending.execute(this::serveOrders);
    try {
      return Futures.join(order.code, desk.patience().multipliedBy(8));
    } catch (CompletionException e) {
      orders.remove(order);
      if (e.getCause() instanceof RuntimeException refusal) {
        throw refusal;
      }
      throw new IOException(String.valueOf(Futures.cause(e).getMessage()), e);
    }
  }

  /** Erases a new code that has gone out. If it cannot, the next turn does. */
  public void mailed(Amender.NewCode code) {
    mailed.add(code.holder().index());
    try {
      turn(register -> register.file.requireCurrent());
    } catch (IOException e) {
      desk.warn().accept("a code that was sent is not erased yet: " + e.getMessage());
    }
  }

  /** Call it if a new code may not have gone out. */
  public void notMailed(Amender.NewCode code) {
    onTheirWay.remove(code.holder().index());
  }

  /** Call it if a new code is certain not to have gone out. Her next one is then this same code. */
  public void takeBack(Amender.NewCode code) throws IOException {
    try {
      turn(register -> register.returned(code.holder()));
    } finally {
      notMailed(code);
    }
  }

  /** The ids of the members whose codes were taken back, and have not left since. */
  public List<String> returned() {
    return returned;
  }

  /** A code that was taken back, with her details as they are now, unless it has left since. */
  public Optional<Amender.NewCode> handAgain(String id) throws IOException {
    Collected again = new Collected();
    turn(
        true,
        register -> {
          MemberRow now = RegisterSession.require(register, id);
          if (register.journal().isHeld(now.index()) && register.journal().pending(id).isEmpty()) {
            String code = register.spare(now.index()).code(desk.board().manifest());
            again.deliver(
                List.of(new Amender.NewCode(now, code, 0)), () -> register.handing(List.of(now)));
          }
        });
    return Optional.ofNullable(again.codes.get(id));
  }

  public boolean isOldCopy() {
    Snapshot last = snapshot;
    return last != null && last.isOldCopy;
  }

  public boolean hasClosed() {
    return heard().filter(last -> last.states().closed()).isPresent();
  }

  private void serveOrders() {
    if (orders.isEmpty()) {
      return;
    }
    List<Order> taken = new ArrayList<>();
    Set<Order> begun = new HashSet<>();
    try {
      turn(
          true,
          register -> {
            RegisterSession.View view = desk.catchUp(register);
            takeOrders(taken);
            taken.removeIf(order -> order.code.isDone());
            Map<String, Order> good = new LinkedHashMap<>();
            for (Order order : taken) {
              try {
                requireReplaceable(order.seen, begun.contains(order), register, view);
                DeskRefusal.unless(
                    good.putIfAbsent(order.seen.id(), order) == null, Reason.CHANGED_MEANWHILE);
              } catch (DeskRefusal refusal) {
                order.code.completeExceptionally(refusal);
              }
            }
            begun.addAll(good.values());
            for (List<Order> alike :
                good.values().stream().collect(Collectors.groupingBy(Order::cancels)).values()) {
              serve(register, view, alike);
            }
          });
    } catch (IOException | RuntimeException e) {
      takeOrders(taken);
      taken.forEach(order -> order.code.completeExceptionally(e));
    }
  }

  private void takeOrders(List<Order> taken) {
    for (Order order = orders.poll(); order != null; order = orders.poll()) {
      taken.add(order);
    }
  }

  /** If an overtaken turn {@code hasBegun} her change, she may stand at its new code already. */
  private static void requireReplaceable(
      MemberRow seen, boolean hasBegun, Register register, RegisterSession.View view) {
    MemberRow now = register.find(seen.id()).orElseThrow(() -> new DeskRefusal(Reason.NO_MEMBER));
    CodeState state = CodeState.of(now, view.states());
    DeskRefusal.unless(state != CodeState.VOTED, Reason.HAS_VOTED);
    DeskRefusal.unless(state != CodeState.REVOKED, Reason.NO_CODE);
    boolean isHers = hasBegun && register.journal().isHeld(now.index());
    DeskRefusal.unless(
        (isHers ? now.at(seen.index()) : now).equals(seen), Reason.CHANGED_MEANWHILE);
  }

  private void serve(Register register, RegisterSession.View view, List<Order> batch)
      throws IOException {
    Collected fresh = new Collected();
    List<MemberRow> idsAlone =
        batch.stream().map(order -> register.newcomer(order.seen.id())).toList();
    List<String> refusals;
    try {
      refusals =
          new Amender(
                  desk,
                  Amender.Action.REPLACE,
                  Amender.Permit.NONE.cancellingIf(batch.getFirst().cancels),
                  null)
              .run(register, view, idsAlone, fresh, null)
              .refusals();
    } catch (IllegalArgumentException | IllegalStateException mistake) {
      // A mistake about one member has changed nothing for any, so each half gets its own try.
      if (batch.size() > 1) {
        serve(register, view, batch.subList(0, batch.size() / 2));
        serve(register, view, batch.subList(batch.size() / 2, batch.size()));
      } else {
        batch.forEach(order -> order.code.completeExceptionally(mistake));
      }
      return;
    }
    remember(register, view);
    for (Order order : batch) {
      Amender.NewCode code = fresh.codes.get(order.seen.id());
      if (code != null) {
        if (!order.code.complete(code)) {
          notMailed(code);
        }
      } else {
        order.code.completeExceptionally(
            new DeskRefusal(view.time().hasEnded() ? Reason.TOO_LATE : Reason.CHANGED_MEANWHILE));
      }
    }
    refusals.forEach(desk.warn());
  }

  /** The oldest first. */
  public List<DeskProposal> proposals() {
    return proposals;
  }

  public void propose(DeskProposal proposal) throws IOException {
    MemberRow member = proposal.member().checked();
    turn(
        register -> {
          DeskRefusal.unless(
              !register.journal().proposals().containsKey(member.id()), Reason.ALREADY_ASKED);
          if (proposal.kind() == DeskProposal.Kind.CORRECTION) {
            IdChange.requireCurrent(register, member.id());
            List<MemberRow> waiting =
                register.journal().proposals().values().stream().map(DeskProposal::member).toList();
            requireAllShown(
                proposal,
                new Lookalikes(register).atHerNewAddress(proposal.seen(), member, waiting));
          } else if (proposal.kind() == DeskProposal.Kind.MOVE) {
            MemberRow moved = proposal.seen().placedAs(member, banding);
            DeskRefusal.unless(moved.equals(member), Reason.MOVE_ALONE);
          } else {
            DeskRefusal.unless(definition().registrars() == 1, Reason.TWO_REGISTRARS);
            DeskRefusal.unless(
                register.find(member.id()).filter(MemberRow::hasCode).isEmpty(), Reason.IS_MEMBER);
          }
          if (proposal.kind() == DeskProposal.Kind.ADDITION) {
            requireAllShown(proposal, othersLike(member, register));
          }
          if (proposal.kind() != DeskProposal.Kind.MOVE) {
            register.requireSameBand(member);
          }
          register.propose(proposal);
        });
  }

  /** The members whom a newcomer resembles, and then the newcomers who wait for approval. */
  private static List<MemberRow> othersLike(MemberRow newcomer, Register register)
      throws IOException {
    Likeness like = new Lookalikes(register).likenessForNewcomers(List.of(newcomer));
    register.journal().proposals().values().stream()
        .filter(one -> one.kind() == DeskProposal.Kind.ADDITION)
        .forEach(one -> like.add(one.member()));
    return like.othersWhoMayBe(newcomer);
  }

  private static void requireAllShown(DeskProposal proposal, List<MemberRow> others) {
    List<String> ids = others.stream().map(MemberRow::id).toList();
    if (!proposal.unlike().containsAll(ids)) {
      throw new DeskRefusal(
          Reason.LIKE_A_MEMBER,
          others.stream().map(MemberRow::describe).collect(Collectors.joining("; ")),
          ids);
    }
  }

  public void decline(DeskProposal proposal) throws IOException {
    decide(
        proposal,
        register ->
            Require.that(
                proposal.kind() != DeskProposal.Kind.MOVE
                    || !register.isMoving(proposal.member().id()),
                "this move was approved and then cut short, so the board may yet take it. Approve it again, or send her a new code."));
  }

  /** Carries out a correction, unless her record is no longer {@code seen}. */
  public void correct(DeskProposal proposal, MemberRow seen) throws IOException {
    decide(
        proposal,
        register -> {
          MemberRow now = register.correctable(seen.id());
          DeskRefusal.unless(now.equals(seen), Reason.CHANGED_MEANWHILE);
          MemberRow wanted = proposal.requireAppliedTo(now);
          register.requireSameBand(wanted);
          requireAllShown(
              proposal, new Lookalikes(register).atHerNewAddress(now, wanted, List.of()));
          boolean keepsDoubtedMailbox =
              register.journal().wasChangedElsewhere(now.id())
                  && !now.email().isEmpty()
                  && now.email().equals(wanted.email());
          register.file.atOnce(
              () -> {
                register.correct(List.of(wanted));
                if (!wanted.hasAddressesOf(now) && !keepsDoubtedMailbox) {
                  register.settle(List.of(wanted));
                }
                register.decide(now.id());
              });
        });
  }

  /**
   * Carries out an addition, if it passes every guard now. After a kill the proposal is still
   * there, and gives the same code.
   */
  public Amender.NewCode add(DeskProposal proposal) throws IOException {
    Amender.Permit permit = Amender.Permit.otherThan(proposal.unlike());
    return amend(
        proposal,
        new Amender(desk, Amender.Action.ADD, permit, null),
        register -> {
          String id = proposal.member().id();
          boolean isBegun =
              register.journal().pending(id).isPresent()
                  || register.find(id).filter(MemberRow::hasCode).isPresent();
          // A second approval must not undo a correction that followed the first.
          DeskRefusal.unless(
              !isBegun
                  || proposal
                      .member()
                      .over(register.correctable(id), banding)
                      .isStoredLike(register.correctable(id)),
              Reason.IS_MEMBER);
          return proposal.member();
        });
  }

  /** Carries out a move. It takes only her section and weight from the proposal. */
  public Amender.NewCode move(DeskProposal proposal) throws IOException {
    return amend(
        proposal,
        new Amender(desk, Amender.Action.REPLACE, Amender.Permit.MOVE, null),
        register -> {
          var _ =
              proposal.requireAppliedTo(RegisterSession.require(register, proposal.member().id()));
          return placeAskedIn(proposal);
        });
  }

  /** Her id, with the section or the weight that the clerk changed. */
  private MemberRow placeAskedIn(DeskProposal proposal) {
    MemberRow member = proposal.member();
    return MemberRow.named(member.id(), "", "")
        .with(
            Stream.of(banding.columns().section(), banding.columns().weight())
                .filter(heading -> !heading.isEmpty() && member.differsIn(heading, proposal.seen()))
                .distinct()
                .collect(Collectors.toMap(heading -> heading, member.details()::get)));
  }

  private Amender.NewCode amend(
      DeskProposal proposal, Amender amender, Function<Register, MemberRow> member)
      throws IOException {
    Collected fresh = new Collected();
    decide(
        proposal,
        register -> {
          RegisterSession.View view = desk.catchUp(register);
          Amender.Report report =
              amender.run(register, view, List.of(member.apply(register)), fresh, null);
          remember(register, view);
          if (fresh.codes.isEmpty() || !report.refusals().isEmpty()) {
            fresh.codes.values().forEach(this::notMailed);
            throw new IllegalArgumentException(String.join(" ", report.refusals()));
          }
        });
    return fresh.codes.values().iterator().next();
  }

  private void decide(DeskProposal proposal, Step carryOut) throws IOException {
    String id = proposal.member().id();
    turn(
        proposal.kind() != DeskProposal.Kind.CORRECTION,
        register -> {
          DeskRefusal.unless(
              proposal.equals(register.journal().proposals().get(id)), Reason.CHANGED_MEANWHILE);
          carryOut.take(register);
          register.file.regardless(
              () -> {
                if (register.journal().proposals().containsKey(id)) {
                  register.decide(id);
                }
              });
        });
  }

  /** The headings of the list's other columns. */
  public List<String> headings() throws IOException {
    return readers.headings();
  }

  @Override
  public void close() throws IOException {
    amending.close();
    try (readers;
        var _ = desk.turns()) {
      if (!mailed.isEmpty()) {
        turn(_ -> {});
      }
    }
  }
}
