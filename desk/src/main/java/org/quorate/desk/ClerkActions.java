package org.quorate.desk;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.desk.StaffStore.Act;
import org.quorate.desk.StaffStore.Allowance;
import org.quorate.mail.SingleMails;
import org.quorate.mail.VotingState;
import org.quorate.memberlist.MailAddress;
import org.quorate.registrar.CodeState;
import org.quorate.registrar.DeskProposal;
import org.quorate.registrar.DeskRefusal;
import org.quorate.registrar.DeskRefusal.Reason;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.SharedRegister;
import org.quorate.registrar.changes.Amender;
import org.quorate.registrar.search.MemberSearch;
import org.quorate.registrar.store.Database;

/**
 * All that staff may do about a member, each within her limit and in the log. A code goes from the
 * register to the mail server, and no method returns one.
 *
 * @param deadline the one in force
 */
record ClerkActions(
    SharedRegister live, StaffStore book, SingleMails mails, Supplier<Instant> deadline) {
  /** Searches and views have a limit too, so that nobody copies the list. */
  private static final int LOOKS_FOR_A_CHANGE = 10;

  private static final int LEAST_LOOKS = 2000;

  private static final int OWN_CODES = 3;

  /** The codes that a member may get with no clerk. */
  Allowance ownCodes(String id) {
    String name = "codes " + live.desk.board().manifest().idHex() + id;
    return Allowance.inAll(name, OWN_CODES).exceptFailures();
  }

  private static Allowance looks(Staff staff) {
    return Allowance.daily(
        "looks " + staff.name(), Math.max(LEAST_LOOKS, (long) LOOKS_FOR_A_CHANGE * staff.limit()));
  }

  private void change(Staff staff, Act act, MemberRow member, Database.Work work)
      throws IOException {
    book.change(
        staff.name(),
        act,
        member.id(),
        Allowance.daily("changes " + staff.name(), staff.limit()),
        work);
  }

  MemberSearch.Found search(Staff staff, String query) throws IOException {
    book.look(staff.name(), Act.SEARCH, "", looks(staff));
    return live.search(query);
  }

  MemberRow view(Staff staff, String id) throws IOException {
    MemberRow member = member(id);
    book.look(staff.name(), Act.VIEW, id, looks(staff));
    return member;
  }

  MemberRow member(String id) throws IOException {
    return live.find(id).orElseThrow(() -> new DeskRefusal(Reason.NO_MEMBER));
  }

  boolean hasClosed() {
    return live.hasClosed() || !live.desk.clock().instant().isBefore(deadline.get());
  }

  VotingState voting() {
    Optional<CredentialStates> codes = live.heard().map(SharedRegister.Heard::states);
    return new VotingState(
        deadline.get(),
        live.hasClosed(),
        codes.map(CredentialStates::revoked).orElseGet(BitSet::new),
        codes.map(CredentialStates::voted).orElseGet(BitSet::new));
  }

  /** Why she can get no new code here, as far as is known without asking the board. */
  Optional<Reason> obstacle(MemberRow member) {
    if (live.stateOf(member).equals(Optional.of(CodeState.VOTED))) {
      return Optional.of(Reason.HAS_VOTED);
    }
    if (!member.hasCode()) {
      return Optional.of(Reason.NO_CODE);
    }
    if (hasClosed()) {
      return Optional.of(Reason.CLOSED);
    }
    if (live.definition().registrars() == 2) {
      return Optional.of(Reason.TWO_REGISTRARS);
    }
    return SingleMails.canReach(member.email()) ? Optional.empty() : Optional.of(Reason.NO_EMAIL);
  }

  void sendNewCode(Staff staff, MemberRow seen, boolean cancels) throws IOException {
    change(
        staff,
        cancels ? Act.CANCEL_LETTERS : Act.NEW_CODE,
        seen,
        () -> replaceAndMail(seen, cancels));
  }

  void replaceAndMail(MemberRow seen) throws IOException {
    replaceAndMail(seen, false);
  }

  private void replaceAndMail(MemberRow seen, boolean cancels) throws IOException {
    DeskRefusal.unless(SingleMails.canReach(seen.email()), Reason.NO_EMAIL);
    announce(seen, true);
    mail(live.replace(seen, cancels));
  }

  /**
   * A new code for her own screen. She needs no mailbox, but if she has one, the mail server must
   * work.
   */
  Amender.NewCode replaceToShow(MemberRow seen) throws IOException {
    if (SingleMails.canReach(seen.email())) {
      announce(seen, false);
    }
    return live.replace(seen);
  }

  /** Tells her that her code is about to be revoked. It fails unless the mail server takes that. */
  private void announce(MemberRow member, boolean needsMailbox) {
    DeskWords words = DeskWords.of(member, live.definition());
    String subject = words.get("notice_mail_subject") + ": " + words.title(live.definition());
    mails.announce(
        member, words.language(), subject, words.get("notice_mail") + "\n", needsMailbox);
  }

  /** Fails while the mail server cannot tell. */
  private boolean hasMailbox(MemberRow member) {
    try {
      DeskRefusal.unless(SingleMails.canReach(member.email()), Reason.NO_EMAIL);
      mails.requireRecipient(member);
      return true;
    } catch (DeskRefusal refusal) {
      if (refusal.reason != Reason.NO_EMAIL) {
        throw refusal;
      }
      return false;
    }
  }

  /** Mails such a code. Until that succeeds, her page says that it may not have gone out. */
  void mailShown(Amender.NewCode code) throws IOException {
    try {
      if (hasMailbox(code.holder())) {
        DeskRefusal.unless(
            member(code.holder().id()).equals(code.holder()), Reason.CHANGED_MEANWHILE);
        mails.sendCode(code, deadline.get());
      }
    } catch (IOException | RuntimeException e) {
      live.notMailed(code);
      throw e;
    }
    live.mailed(code);
  }

  /** The ids of those who could vote with a new code that the mail server did not take. */
  List<String> owed() throws IOException {
    List<String> ids = new ArrayList<>();
    for (String id : live.returned()) {
      Optional<MemberRow> member = live.find(id).filter(one -> obstacle(one).isEmpty());
      if (member.flatMap(live::stateOf).equals(Optional.of(CodeState.UNSENT))) {
        ids.add(id);
      }
    }
    return ids;
  }

  /**
   * Sends such a code, unless it has gone another way since. It counts among her own codes, or a
   * mailbox that defers each once could use up the spares.
   */
  void mailAgain(String id) throws IOException {
    MemberRow member = member(id);
    DeskRefusal.unless(obstacle(member).isEmpty(), Reason.CHANGED_MEANWHILE);
    mails.requireRecipient(member);
    book.change(
        StaffStore.DESK,
        Act.NEW_CODE,
        id,
        Allowance.inAll(ownCodes(id).name(), Long.MAX_VALUE),
        () ->
            mail(live.handAgain(id).orElseThrow(() -> new DeskRefusal(Reason.CHANGED_MEANWHILE))));
  }

  private void mail(Amender.NewCode code) throws IOException {
    try {
      mails.sendCode(code, deadline.get());
    } catch (RuntimeException e) {
      if (e instanceof DeskRefusal refusal && refusal.reason == Reason.NOT_TAKEN) {
        live.takeBack(code);
      } else {
        live.notMailed(code);
      }
      throw e;
    }
    live.mailed(code);
  }

  /** Her details as a form gave them back. It changes line breaks in fields that nobody touched. */
  private static MemberRow edited(MemberRow seen, MemberRow typed) {
    BinaryOperator<String> field =
        (before, after) -> withoutBreaks(before).equals(withoutBreaks(after)) ? before : after;
    List<String> headings = seen.details().headings();
    List<String> cells =
        headings.stream()
            .map(one -> field.apply(seen.details().get(one), typed.details().get(one)))
            .toList();
    return new MemberRow(
        seen.index(),
        seen.id(),
        field.apply(seen.name(), typed.name()),
        field.apply(seen.email(), typed.email()),
        field.apply(seen.language(), typed.language()),
        new Details(headings, cells));
  }

  private static String withoutBreaks(String text) {
    return text.replaceAll("[\r\n]", "").strip();
  }

  void askCorrection(Staff staff, MemberRow seen, MemberRow typed, List<String> unlike)
      throws IOException {
    MemberRow wanted = edited(seen, typed);
    DeskRefusal.unless(!wanted.equals(seen), Reason.NOTHING_NEW);
    DeskRefusal.unless(
        wanted.email().isEmpty() || wanted.email().equals(seen.email()) || isBare(wanted.email()),
        Reason.BAD_EMAIL);
    boolean moves = wanted.needsMoveFrom(seen, live.banding);
    Optional<Reason> obstacle = obstacle(seen);
    if (moves && obstacle.isPresent()) {
      throw new DeskRefusal(obstacle.get());
    }
    var kind = moves ? DeskProposal.Kind.MOVE : DeskProposal.Kind.CORRECTION;
    var proposal = new DeskProposal(staff.name(), kind, seen, wanted, unlike);
    change(staff, Act.ASK_CORRECTION, wanted, () -> live.propose(proposal));
  }

  void askAddition(Staff staff, MemberRow newcomer, List<String> unlike) throws IOException {
    DeskRefusal.unless(!hasClosed(), Reason.CLOSED);
    DeskRefusal.unless(isBare(newcomer.email()), Reason.BAD_EMAIL);

    change(
        staff,
        Act.ASK_ADDITION,
        newcomer,
        () -> live.propose(DeskProposal.addition(staff.name(), newcomer, unlike)));
  }

  /** A name before the address, or a hidden character in it, could mislead whoever approves. */
  private static boolean isBare(String email) {
    return SingleMails.canReach(email) && MailAddress.in(email).equals(Optional.of(email));
  }

  /** Returns false if her addresses changed, and no mail could tell the old one. */
  boolean approve(Staff staff, DeskProposal proposal) throws IOException {
    AtomicBoolean told = new AtomicBoolean(true);
    change(
        staff,
        switch (proposal.kind()) {
          case CORRECTION -> Act.APPROVE_CORRECTION;
          case MOVE -> Act.APPROVE_MOVE;
          case ADDITION -> Act.APPROVE_ADDITION;
        },
        proposal.member(),
        () -> {
          DeskRefusal.unless(!staff.name().equals(proposal.by()), Reason.OWN_PROPOSAL);
          DeskRefusal.unless(
              book.hasStayed(proposal.by(), proposal.member().id()), Reason.ASKER_GONE);
          if (proposal.kind() == DeskProposal.Kind.CORRECTION) {
            MemberRow old = member(proposal.member().id());
            // First, so that no kill leaves an address changed and its owner untold.
            MemberRow wanted = proposal.requireAppliedTo(old);
            told.set(old.hasAddressesOf(wanted) || tellOldAddress(old, wanted));
            live.correct(proposal, old);
          } else if (proposal.kind() == DeskProposal.Kind.MOVE) {
            announce(member(proposal.member().id()), true);
            mail(live.move(proposal));
          } else {
            mails.requireRecipient(proposal.member());
            mail(live.add(proposal));
          }
        });
    return told.get();
  }

  private boolean tellOldAddress(MemberRow old, MemberRow wanted) {
    if (!SingleMails.canReach(old.email())) {
      return false;
    }
    boolean isTold = tell(old, "moved_mail", "", true);
    if (!isTold) {
      mails.requireOtherRecipient(old, wanted.email());
    }
    return isTold;
  }

  /** Mails her the words with this key, in her language, and then {@code more}. */
  boolean tell(MemberRow member, String key, String more, boolean mustArrive) {
    DeskWords words = DeskWords.of(member, live.definition());
    return mails.tell(
        member,
        words.language(),
        words.get(key + "_subject") + ": " + words.title(live.definition()),
        (words.get(key) + "\n\n" + more).strip() + "\n",
        mustArrive);
  }

  void decline(Staff staff, DeskProposal proposal) throws IOException {
    Act act =
        switch (proposal.kind()) {
          case CORRECTION -> Act.DECLINE_CORRECTION;
          case MOVE -> Act.DECLINE_MOVE;
          case ADDITION -> Act.DECLINE_ADDITION;
        };
    change(staff, act, proposal.member(), () -> live.decline(proposal));
  }
}
