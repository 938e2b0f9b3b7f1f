package org.quorate.voter.terminal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.Futures;
import org.quorate.boardclient.reading.Proven;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.AnswerText;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.ForkEvidence;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.Visit;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.terminal.Evidence.Fact;
import org.quorate.voter.terminal.Evidence.Source;
import org.quorate.voter.terminal.Evidence.Whose;
import org.quorate.voter.terminal.Told.Kind;
import org.quorate.voter.visit.MemberTimes;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.Verdict;

/**
 * One member's vote at a terminal. Her finished ballot is synced to her own locked folder before it
 * is posted and stays there, so no later or concurrent run makes a second one. This class asks and
 * gathers evidence, and {@link Told} says what that means.
 */
public final class TerminalVote {

  /** The verdict, and the file that holds her receipt if one could be saved. */
  public record Ending(Verdict verdict, @Nullable Path receipt) {}

  /** Voting has closed, and there is no verdict on her. */
  public static final class Unanswered extends IllegalStateException {
    private static final long serialVersionUID = 1;

    Unanswered(boolean hasBallot) {
      super(
          "Voting has closed, and the board does not answer. "
              + (hasBallot
                  ? "So this cannot tell whether your ballot arrived in time. Try again later, or ask the organiser."
                  : "No ballot was cast from this computer. If you voted elsewhere, that ballot stands."));
    }
  }

  private static final String BALLOT = "ballot";

  /** The log's entry that her receipt is for, if this computer did not make it. */
  private static final String OTHER_BALLOT = "other-ballot";

  private static final String RECEIPT = "receipt.tlog-proof";

  private static final String FROM_BEFORE =
      "This is the receipt that was saved before. Check it with `quorate receipt check`.";

  private static final String LOST =
      "This computer holds a receipt, but the record has lost that ballot and no longer accepts it."
          + " Give the receipt to the organiser.";

  /** How long she waits to learn that she need not answer. Posting finds that out in any case. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(3);

  /** How long one who holds a receipt waits for the board to confirm it. */
  private static final Duration SECOND_LOOK = Duration.ofMillis(CastingLimits.GIVE_UP);

  /** Between searches of the site's copy, whose host may fail or be given the result later. */
  private static final Duration COPY_GAP = Duration.ofSeconds(10);

  /** How long a post goes without a verdict before she first asks whether her code is active. */
  private static final Duration SLOW_POST = Duration.ofSeconds(4);

  private static final DateTimeFormatter WHEN =
      DateTimeFormatter.ofPattern("d MMMM uuuu 'at' HH:mm", Locale.ENGLISH);

  private final Manifest manifest;
  private final Definition definition;
  private final VotingClient client;
  private final IntFunction<Optional<Proven>> inCopy;
  private final FutureTask<BoardNotice.Deadline> deadline;
  private final IntPredicate isInactive;
  private final Dialogue dialogue;
  private final Wording wording;
  private final Set<Delay> explained = ConcurrentHashMap.newKeySet();
  private final CountDownLatch over = new CountDownLatch(1);
  private final GatheredEvidence evidence;

  private boolean toldDeadline;
  private @Nullable CheckedTerminal checked;

  /**
   * @param inCopy finds a member's ballot in the site's finished copy of the record, or else the
   *     close. It may block
   * @param deadline from {@link BoardNotice}, which can take seconds. It is asked once she has
   *     given her code, and her hello or her post does not wait for it
   * @param isInactive from {@link BoardNotice} too, for a member whose post brings no verdict
   */
  public TerminalVote(
      Manifest manifest,
      VotingClient client,
      IntFunction<Optional<Proven>> inCopy,
      Callable<BoardNotice.Deadline> deadline,
      IntPredicate isInactive,
      Dialogue dialogue,
      Wording wording) {
    this.inCopy = inCopy;
    this.isInactive = isInactive;
    this.evidence = new GatheredEvidence(manifest.policy());
    this.deadline = new FutureTask<>(deadline);
    this.wording = wording;
    this.manifest = manifest;
    this.definition = manifest.definition();
    this.client = client;
    this.dialogue = dialogue;
  }

  /** She will check this device before she casts. Links for her second one are shown so. */
  public void checkDevice(UnaryOperator<String> showLink) {
    checked = new CheckedTerminal(definition, dialogue, showLink);
  }

  /**
   * Blocks until the verdict is final.
   *
   * @param code null to ask for it
   * @param typed her answers to her own questions, as {@link AnswerText} reads them; null to ask
   * @param data holds a folder for each election and member
   * @throws IllegalStateException if it is too early, or t authorities do not know the code
   */
  public Ending run(@Nullable String code, @Nullable String typed, Path data)
      throws IOException, InterruptedException {
    dialogue.say(SafeText.blanked(wording.title()));
    Credential credential = code == null ? dialogue.askCode(manifest) : read(code);
    questionsOf(credential).notes().forEach(dialogue::say);
    boolean[] answers =
        typed == null ? null : AnswerText.parse(questionsOf(credential).layout(), typed);
    Thread.startVirtualThread(deadline);
    try (DataFolder folder =
        DataFolder.open(data.resolve(manifest.idHex()).resolve("member-" + credential.member()))) {
      gather(credential, answers, folder);
      if (evidence.told().kind() == Kind.AWAITS_COPY) {
        dialogue.say("Looking for your ballot in the site's copy of the record.");
        evidence.awaitSearch();
      }
      return conclude(evidence.told(), folder);
    } finally {
      over.countDown();
    }
  }

  private Credential read(String text) {
    if (definition.registrars() < 2) {
      return Credential.parse(manifest, Pasted.code(text));
    }
    List<String> codes = Pasted.codes(text);
    if (codes.size() != 2) {
      throw new IllegalArgumentException(
          "two registrars each sent you a code. Put both in the file, each on a line of its own");
    }
    return Credential.parse(manifest, codes.get(0)).and(Credential.parse(manifest, codes.get(1)));
  }

  /** Asks her and the nodes until the evidence ends her visit. */
  private void gather(Credential credential, boolean @Nullable [] answers, DataFolder folder)
      throws IOException, InterruptedException {
    int member = credential.member();
    Path file = folder.resolve(BALLOT);
    byte[] saved = Files.exists(file) ? Files.readAllBytes(file) : null;
    byte[] hers = saved != null && isHers(credential, saved) ? saved : null;
    if (hers != null) {
      dialogue.say("This computer has already made your ballot. Its answers stand.");
      evidence.made(hers, Whose.EARLIER);
    }
    Thread.startVirtualThread(() -> searchCopy(member));
    if (takeReceipt(folder, BALLOT) || takeReceipt(folder, OTHER_BALLOT)) {
      confirm(member, hers);
    }
    if (evidence.endsVisit()) {
      return;
    }
    if (hers != null) {
      awaitPost(member, client.postSaved(member, hers));
    } else if (saved != null) {
      judgeOnBoard(member, saved, file);
    } else if (definition.makesBallots()) {
      vote(credential, answers, folder);
    } else {
      lookUp(member);
      if (!evidence.endsVisit()) {
        throw new IllegalStateException(
            "no ballot was cast. Tell the organiser: " + definition.whyNoBallots());
      }
    }
  }

  /** Her ballot stays even if it was refused: refusals are unsigned, and a second could leak. */
  private Ending conclude(Told told, DataFolder folder) {
    Verdict verdict = evidence.verdict(told);
    Source source = told.source();
    if (source == null) {
      return new Ending(verdict, null);
    }
    if (source == Source.SAVED) {
      dialogue.say(told.kind() == Kind.LOST ? LOST : whyFromBefore());
    } else {
      save(told, evidence.proof(source), folder);
    }
    warnOfFork(folder);
    return new Ending(verdict, evidence.has(Fact.UNSAVED) ? null : folder.resolve(RECEIPT));
  }

  /** Her ballot counts whether or not this works, so a failure must not hide the verdict. */
  private void save(Told told, Proven logged, DataFolder folder) {
    try {
      if (told.kind() == Kind.ALREADY_VOTED) {
        folder.write(OTHER_BALLOT, logged.entry());
      }
      folder.write(RECEIPT, logged.proof());
    } catch (IOException e) {
      dialogue.say(
          "Your receipt could not be saved ("
              + e.getMessage()
              + "). Once that is mended, run the same command again to get it.");
      evidence.add(Fact.UNSAVED);
    }
  }

  private String whyFromBefore() {
    if (evidence.has(Fact.NOT_RUNNING)) {
      return "The board is not running, so this is the receipt that was saved before.";
    } else if (evidence.has(Fact.INVALID)) {
      return "The replicas refuse the ballot with no proof, and may serve another election now. "
          + FROM_BEFORE;
    } else if (evidence.has(Fact.NO_LOG)) {
      return "The replicas show no log of this election. " + FROM_BEFORE;
    }
    return "The board does not answer, so this is the receipt that was saved before.";
  }

  private void vote(Credential credential, boolean @Nullable [] answers, DataFolder folder)
      throws IOException, InterruptedException {
    int member = credential.member();
    SavedTicket ticket = new SavedTicket(folder, manifest, member);
    Observer observer = observer(ticket);
    Visit visit = client.arrive(credential, observer, ticket.get());
    // Her greeting does not wait for the board. With answers at hand, her post is the look-up.
    CompletableFuture<Optional<Verdict>> earlier =
        answers == null
            ? client.lookUp(member, client.anyReplica())
            : CompletableFuture.completedFuture(Optional.empty());
    try {
      visit.lookUp();
      tellDeadline();
      awaitGreeting(visit, ticket);
      awaitLookUp(visit, earlier);
      if (evidence.told().kind() == Kind.ENDED) {
        afterClose(member);
        return;
      }
      if (!visit.prepared().isDone() && !evidence.endsVisit()) {
        boolean[] hers = answers != null ? answers : ask(visit, questionsOf(credential));
        if (checked == null) {
          var _ = visit.seal(hers);
        } else {
          checked.run(visit, member, hers, evidence);
        }
        evidence.add(Fact.ANSWERED);
      }
      switch (evidence.await(visit.prepared()).orElse(null)) {
        case null -> {}
        case Prepared.Refused(Verdict.Closed _) -> afterClose(member);
        case Prepared.Refused(Verdict verdict) -> evidence.add(verdict);
        case Prepared.Ballot made -> {
          folder.write(BALLOT, made.bytes());
          evidence.made(made.bytes(), Whose.THESE);
          awaitPost(member, client.post(member, made, observer));
        }
      }
    } finally {
      earlier.cancel(false);
      visit.leave();
    }
  }

  private OwnQuestions questionsOf(Credential credential) {
    return OwnQuestions.of(manifest, credential.member(), Entropy.secure());
  }

  private boolean[] ask(Visit visit, OwnQuestions own) throws IOException {
    if (evidence.told().kind() == Kind.LATE) {
      throw new IllegalStateException(
          "the authorities say that it is too late to begin a ballot. If the deadline is extended, run this command again");
    }
    return dialogue.askAnswers(
        own,
        wording,
        shown -> {
          var _ = visit.review(shown);
        });
  }

  private void tellDeadline() throws InterruptedException {
    if (!toldDeadline) {
      toldDeadline = true;
      try {
        BoardNotice.Deadline known = Futures.await(deadline);
        dialogue.say(known.sentence());
        if (known.extension().filter(Instant.now()::isBefore).isPresent()) {
          evidence.add(Fact.EXTENDED);
        }
      } catch (BoardNotice.NotRunning down) {
        evidence.add(Fact.NOT_RUNNING);
      }
    }
  }

  private boolean isHers(Credential credential, byte[] ballot) {
    MemberKey key = MemberKey.derive(manifest, List.of(credential)).getFirst();
    return MemberMessage.isSigned(manifest, Label.BALLOT, key, ballot);
  }

  /** Blocks until it finds her ballot or the run ends. Nothing that could succeed waits for it. */
  private void searchCopy(int member) {
    try {
      do {
        boolean hadEnded = evidence.has(Fact.ENDED);
        Proven found = inCopy.apply(member).orElse(null);
        if (found != null && Entry.kind(found.entry()) == Entry.Kind.BALLOT) {
          evidence.add(Source.COPY, found);
          return;
        }
        if (found != null) {
          evidence.add(Fact.ENDED);
        }
        evidence.add(Fact.SEARCHED);
        if (hadEnded) {
          evidence.add(Fact.SILENT);
        }
      } while (!over.await(COPY_GAP.toMillis(), TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      evidence.add(Fact.SEARCHED);
    }
  }

  /**
   * Either the file or the code is wrong. Only the board has her key, and can tell which. The
   * ballot may also have been posted before its file was damaged.
   */
  private void judgeOnBoard(int member, byte[] saved, Path file) throws InterruptedException {
    tellDeadline();
    dialogue.say("This code does not fit the ballot that is saved here. Asking the board.");
    lookUp(member);
    if (evidence.endsVisit()) {
      return;
    }
    Verdict posted =
        names(saved, member)
            ? Futures.await(client.post(member, saved, client.anyReplica()))
            : null;
    if (posted == null || posted instanceof Verdict.Invalid) {
      throw new IllegalStateException(
          file
              + " is damaged, and the board has no ballot for this code. Delete that file to answer afresh");
    }
    evidence.add(posted);
  }

  private void lookUp(int member) throws InterruptedException {
    evidence
        .await(client.lookUp(member, client.anyReplica()))
        .flatMap(known -> known)
        .ifPresent(evidence::add);
  }

  /** The board answers a post about whichever member the bytes name. */
  private boolean names(byte[] ballot, int member) {
    try {
      return BallotScheme.of(manifest).decode(ballot).member() == member;
    } catch (IllegalArgumentException noBallot) {
      return false;
    }
  }

  /**
   * A receipt is no reason not to ask the board, since one that was restored may lack her ballot.
   */
  private void confirm(int member, byte @Nullable [] ballot)
      throws IOException, InterruptedException {
    tellDeadline();
    if (evidence.has(Fact.NOT_RUNNING)) {
      return;
    }
    var _ = Futures.await(client.findBoard());
    CompletableFuture<Optional<Verdict>> asked =
        ballot == null
            ? client.lookUp(member, client.anyReplica())
            : thenOptional(client.post(member, ballot, client.anyReplica()));
    Futures.awaitAll(List.of(asked), SECOND_LOOK);
    if (asked.isCancelled()) {
      return;
    }
    Optional<Verdict> known = Futures.await(asked);
    if (known.isPresent()) {
      evidence.add(known.get());
    } else {
      evidence.add(client.boardShowsAHead(SECOND_LOOK) ? Fact.NO_BALLOT : Fact.NO_LOG);
    }
  }

  private static <T> CompletableFuture<Optional<T>> thenOptional(CompletableFuture<T> answer) {
    return Futures.linked(answer, answer.thenApply(Optional::of));
  }

  /** Whether the folder has a valid receipt for the ballot in the file of this name. */
  private boolean takeReceipt(DataFolder folder, String name) {
    try {
      byte[] ballot = Files.readAllBytes(folder.resolve(name));
      evidence.add(Source.SAVED, new Proven(ballot, Files.readAllBytes(folder.resolve(RECEIPT))));
      return true;
    } catch (IOException | IllegalArgumentException none) {
      return false;
    }
  }

  private Observer observer(SavedTicket saved) {
    return new Observer() {
      @Override
      public void delayed(Delay delay, int quote) {
        explain(delay, quote);
      }

      @Override
      public void greeted(Ticket ticket) {
        try {
          saved.offer(ticket);
        } catch (IOException e) {
          dialogue.say("Your place in the line could not be saved, so do not interrupt this.");
        }
      }
    };
  }

  /** One node can prove the close, but not that she has no ballot. That takes f + 1 replicas. */
  private void afterClose(int member) throws InterruptedException {
    evidence.add(Fact.ENDED);
    dialogue.say("Voting has closed. Asking the board whether this code has voted.");
    for (lookUp(member); !evidence.endsVisit(); lookUp(member)) {
      // Those that answered have not reached the close yet.
      Thread.sleep(MemberTimes.FIRST_GAP);
    }
  }

  /** Silence is not "she has not voted", so she is told of it, and the look-up goes on. */
  private void awaitLookUp(Visit visit, CompletableFuture<Optional<Verdict>> earlier)
      throws InterruptedException {
    CompletableFuture<Void> noted = earlier.thenAccept(known -> known.ifPresent(evidence::add));
    CompletableFuture<?> either = CompletableFuture.anyOf(noted, visit.prepared());
    evidence.await(either, () -> evidence.has(Fact.ENDED), FIRST_LOOK);
    if (!either.isDone() && !evidence.endsVisit() && !evidence.has(Fact.ENDED)) {
      dialogue.say(
          "The board has not yet said whether this code has voted. If it has, that ballot stands,"
              + " and the answers that you give now are not used.");
    }
  }

  /** Spares her the questions if she has voted, or has come outside the voting hours. */
  private void awaitGreeting(Visit visit, SavedTicket saved) throws InterruptedException {
    evidence.await(
        CompletableFuture.anyOf(visit.greeted(), visit.prepared()), () -> false, FIRST_LOOK);
    Instant opens = definition.opens();
    boolean mayBeEarly =
        Futures.answer(visit.greeted()).filter(opens::isAfter).isPresent()
            && Instant.now().isBefore(opens);
    Ticket ticket = saved.get();
    if (mayBeEarly || (ticket != null && ticket.time() >= visit.deadline())) {
      // She is asking other sealers whether they agree.
      evidence.await(visit.prepared(), () -> evidence.has(Fact.LATE), FIRST_LOOK);
    }
  }

  private void awaitPost(int member, CompletableFuture<Verdict> post) throws InterruptedException {
    tellDeadline();
    if (!evidence.endsVisit()) {
      dialogue.say("Posting the ballot. It is not cast until there is a receipt.");
      dialogue.say("If this is interrupted, run the same command again.");
    }
    Thread.startVirtualThread(() -> watchCode(member));
    evidence.await(post).ifPresent(evidence::add);
  }

  /** To her post, a board that lacks her code's amendment only looks busy. */
  private void watchCode(int member) {
    try {
      for (long gap = SLOW_POST.toMillis(); !over.await(gap, TimeUnit.MILLISECONDS); gap *= 2) {
        if (isInactive.test(member)) {
          evidence.add(Fact.INACTIVE);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The authorities' word that it is too early stops her only if her own clock agrees. */
  private void explain(Delay delay, int quote) {
    String why =
        switch (delay) {
          case AUTHORITIES_SAY_EARLY ->
              "voting opens on "
                  + WHEN.format(Zones.at(definition.opens(), definition.zone()))
                  + " "
                  + definition.zone()
                  + "; come back then";
          case CODE_NOT_RECOGNISED -> "the authorities do not know this code; tell the organiser";
          case AUTHORITIES_SAY_CLOSED ->
              "The authorities say that it is too late to begin. Still trying, until the board"
                  + " shows that voting has closed.";
          case IN_LINE ->
              quote == Observer.NO_QUOTE
                  ? "You are in a line."
                  : "You are in a line. The wait is about %d s.".formatted(quote / 1000 + 1);
          case BOARD_IS_SLOW -> "The board is slow to answer. Still waiting.";
          case NO_CONNECTION -> "No server answers, so this computer may be offline. Still trying.";
          case TOO_FEW_AUTHORITIES -> "Too few authorities answer. Still trying.";
        };
    if (delay == Delay.AUTHORITIES_SAY_CLOSED) {
      evidence.add(Fact.LATE);
    }
    boolean early =
        delay == Delay.AUTHORITIES_SAY_EARLY && Instant.now().isBefore(definition.opens());
    if (early || delay == Delay.CODE_NOT_RECOGNISED) {
      evidence.obstruct(new IllegalStateException(why));
    } else if (explained.add(delay)) {
      dialogue.say(
          delay == Delay.AUTHORITIES_SAY_EARLY
              ? "The authorities' clocks have not reached the opening. Still waiting."
              : why);
    }
  }

  private void warnOfFork(DataFolder folder) {
    try {
      client.compareHeads();
    } catch (IOException e) {
      dialogue.say("The replicas' histories could not be compared; check your receipt later.");
    }
    for (ForkEvidence evidence : client.forks()) {
      String warning = "WARNING: the board shows two histories. ";
      try {
        folder.write(evidence.fileName(), evidence.encode());
        dialogue.say(
            warning + "Give the organiser this proof: " + folder.resolve(evidence.fileName()));
      } catch (IOException e) {
        dialogue.say(
            warning + "Tell the organiser. The proof could not be saved: " + e.getMessage());
      }
    }
  }
}
