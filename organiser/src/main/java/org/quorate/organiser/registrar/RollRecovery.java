package org.quorate.organiser.registrar;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.client.orders.AmendmentList;
import org.quorate.client.orders.AmendmentPost;
import org.quorate.client.orders.LogMarks;
import org.quorate.client.orders.LostAmendments;
import org.quorate.client.orders.LostAmendments.Chain;
import org.quorate.client.orders.LostAmendments.Fate;
import org.quorate.client.orders.SignedAmendments;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.CredentialStates;
import org.quorate.client.reading.Entries;
import org.quorate.client.reading.HeadTracker;
import org.quorate.client.reading.LastEntries;
import org.quorate.client.reading.PublicRecord;
import org.quorate.client.reading.Tail;
import org.quorate.election.ElectionFolder;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.entries.Amendment;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** Gives the registrar's amendments back to a board that has lost its disks. */
public record RollRecovery(HelpDesk desk) {
  /** How long a board that should be down gets to show that it is not. */
  private static final Duration PROBE = Duration.ofSeconds(3);

  private static final int THREADS = 4;

  /**
   * What a repost did.
   *
   * @param requested whether it has only written the request for the second registrar
   * @param left how many members' changes could still be posted
   */
  public record Reposted(boolean requested, int posted, int left) {}

  /**
   * What a list has.
   *
   * @param latest the id in the last change that her file saw logged. Only she knows of any later
   * @param interrupted the ids of members whose changes a restore may complete, though no new code
   *     has gone out
   * @param takenOff each member whom it revokes on her word
   */
  public record Exported(
      int amendments, Optional<String> latest, List<String> interrupted, List<Holder> takenOff) {}

  /**
   * What a registrar knows, and her backup does not.
   *
   * @param revoked ids of members whom she has taken off the roll since
   * @param replaced ids of members who have got new codes since
   * @param cancelled ids of members whose new codes have also cancelled their letters
   * @param othersList the other registrar's export
   */
  public record Recalled(
      List<String> revoked,
      List<String> replaced,
      List<String> cancelled,
      @Nullable Path othersList) {
    boolean isEmpty() {
      return revoked.isEmpty() && replaced.isEmpty() && cancelled.isEmpty() && othersList == null;
    }
  }

  /**
   * Writes her list for a restore from this copy. It is good only for as long as the board stands
   * still.
   */
  public Exported export(PublicRecord copy, Recalled recalled, Path out) throws IOException {
    CertifiedLog log = new HeadTracker(copy, manifest(), _ -> {}).refresh();
    TreeHead head = log.head().head();
    Frontier tree = log.frontier();
    Tail.in(copy, log.size()).forEach(entry -> tree.append(Merkle.leaf(entry)));
    try (Register register = desk.openToAmend()) {
      List<Amendment> inCopy =
          recalled.isEmpty() && !register.journal().hasRecalledPending()
              ? List.of()
              : register.file.aside(() -> amendmentsIn(copy, log));
      // This waits for the connections, so that a board is not taken for stopped while they are
      // made.
      List<Long> marks = register.file.aside(this::marks);
      if (register.file.aside(this::boardRuns)) {
        throw new IllegalStateException(
            "the board can still take amendments, and a list would lack the later ones. Run this once its operators are ready to restore it. If they have restored it already, use `quorate roll repost`.");
      }
      List<byte[]> last =
          register.file.aside(
              () -> LastEntries.ask(manifest(), desk.board().network(), tree, desk.patience()));
      last.forEach(entry -> tree.append(Merkle.leaf(entry)));
      List<Amendment> kept =
          last.stream().filter(Format.AMENDMENT::begins).map(Amendment::claimed).toList();
      List<Amendment> inLog = Stream.concat(inCopy.stream(), kept.stream()).toList();
      OthersList other =
          recalled.othersList == null ? null : OthersList.read(desk, register, recalled.othersList);
      List<String> revoked = ids(recalled.revoked);
      List<AmendmentList.Signed> revocations =
          new RecalledChanges(
                  register,
                  Stream.concat(inLog.stream(), other == null ? Stream.of() : other.signedByBoth())
                      .toList(),
                  Set.copyOf(kept),
                  other == null ? List.of() : other.amendments(false),
                  head.size())
              .make(revoked, ids(recalled.replaced), ids(recalled.cancelled));
      AmendmentList list =
          register
              .signer
              .list(Optional.of(last.isEmpty() ? head : tree.head()))
              .withMarks(marks)
              .and(revocations);
      if (other != null) {
        list = list.and(other.signLost(desk, register, list, Set.copyOf(inLog)::contains));
      }
      write(register, list, out);
      return new Exported(
          list.amendments().size(),
          register.journal().logged().reversed().stream()
              .findFirst()
              .map(change -> change.holder().id()),
          List.copyOf(register.journal().pending().keySet()),
          revoked.stream().map(id -> HelpDesk.require(register, id)).toList());
    }
  }

  private static List<String> ids(List<String> typed) {
    return typed.stream().map(id -> Holder.named(id, "", "").id()).distinct().toList();
  }

  /**
   * It reads the whole copy. Its tail is not certified, so the registrars' signatures are checked
   * there.
   */
  private List<Amendment> amendmentsIn(PublicRecord copy, CertifiedLog log) throws IOException {
    List<Amendment> all = new ArrayList<>();
    log.read(
        0,
        log.size(),
        THREADS,
        Entries::entries,
        entries ->
            entries.stream()
                .filter(Format.AMENDMENT::begins)
                .map(Amendment::claimed)
                .forEach(all::add));
    ElectionFolder folder = ElectionFolder.open(desk.election());
    Tail.in(copy, log.size()).stream()
        .filter(Format.AMENDMENT::begins)
        .forEach(entry -> all.add(Amendment.decode(manifest(), folder, entry)));
    return all;
  }

  /** With too few the list is still worth having, in case her file is lost. */
  private List<Long> marks() throws IOException {
    List<Long> marks = LogMarks.ask(desk.board(), desk.patience());
    int fewest = LogMarks.fewest(manifest().definition());
    if (marks.size() < fewest) {
      desk.warn()
          .accept(
              "a restore will refuse this list: it needs at least %d replicas to be running now, on any folders, and %d answered. Export again once they are."
                  .formatted(fewest, marks.size()));
    }
    return marks;
  }

  private boolean boardRuns() {
    try {
      var _ = desk.board().highestHead(PROBE);
      var _ = CredentialStates.ask(desk.board(), PROBE);
      return true;
    } catch (IOException noQuorum) {
      return false;
    }
  }

  /** It replaces an earlier list, and no other file. */
  private void write(Register register, AmendmentList list, Path out) throws IOException {
    if (Files.exists(out, LinkOption.NOFOLLOW_LINKS) && !isList(out)) {
      throw new FileAlreadyExistsException(out.toString());
    }
    PendingFile.replace(out, register.signer.sign(list));
  }

  private static boolean isList(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream in = Files.newInputStream(file)) {
      return AmendmentList.begins(in.readNBytes(64));
    }
  }

  /**
   * Posts the changes that a running board has lost.
   *
   * @param otherPeople the ids of added members who are not those whose revoked codes have voted
   * @param request with two registrars, what the first writes and the second reads
   */
  public Reposted repost(Collection<String> otherPeople, @Nullable Path request)
      throws IOException {
    desk.requireRequestFits(request);
    try (Register register = desk.openToAmend()) {
      HelpDesk.View view = desk.catchUp(register);
      CredentialStates states = view.states();
      if (states.closed()) {
        throw new IllegalStateException("the election has closed, so its roll cannot be amended.");
      }
      List<AmendmentList> lists = List.of(register.signer.list(Optional.empty()));
      if (request != null && register.signer.number() == 1) {
        write(register, lists.getFirst(), request);
        return new Reposted(true, 0, 0);
      }
      if (request != null) {
        OthersList other = OthersList.read(desk, register, request);
        AmendmentList own = lists.getFirst();
        lists =
            List.of(
                own.and(
                    other.signLost(
                        desk, register, own, one -> LostAmendments.isInEffect(one, states))),
                other.list());
      }
      Set<Integer> vouchedFor =
          otherPeople.stream()
              .map(id -> view.lost().additionOf(Holder.named(id, "", "").id()))
              .collect(Collectors.toSet());
      SignedAmendments signed = new SignedAmendments(lists.size(), lists);
      register.file.letGo();
      return post(signed, new LostAmendments(signed.history(states), states), vouchedFor);
    }
  }

  /** Additions go last, and only once no revoked code is left that could vote. */
  private Reposted post(SignedAmendments signed, LostAmendments lost, Set<Integer> vouchedFor)
      throws IOException {
    List<Chain> open = new ArrayList<>(lost.with(Fate.DUE));
    open.addAll(lost.with(Fate.IN_DOUBT));
    int posted = 0;
    int left = 0;
    for (boolean additions : List.of(false, true)) {
      boolean blocked = left > 0;
      for (Chain chain : open) {
        if (chain.adds() == additions) {
          boolean allowed = lost.fate(chain) == Fate.DUE || vouchedFor.contains(chain.to());
          int steps = allowed && !blocked ? post(signed, chain) : 0;
          posted += steps;
          left += steps < chain.steps().size() ? 1 : 0;
        }
      }
    }
    return new Reposted(false, posted, left);
  }

  /** Returns how many of its steps the log took. */
  private int post(SignedAmendments signed, Chain chain) throws IOException {
    if (!chain.steps().stream().allMatch(signed::isWhole)) {
      desk.warn().accept("one registrar's file is an old copy, which lacks a lost change.");
      return 0;
    }
    int done = 0;
    for (Amendment step : chain.steps()) {
      try {
        if (!new AmendmentPost(desk.board(), signed.entry(step)).send(desk.patience())) {
          break;
        }
      } catch (AmendmentPost.LimitReached e) {
        desk.warn().accept("a lost change cannot be posted: " + e.getMessage() + ".");
        break;
      }
      done++;
    }
    return done;
  }

  private Manifest manifest() {
    return desk.board().manifest();
  }
}
