package org.quorate.client.terminal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.Futures;
import org.quorate.client.casting.Prepared;
import org.quorate.client.casting.Visit;
import org.quorate.client.casting.VotingClient;
import org.quorate.client.member.Observer;
import org.quorate.client.member.Observer.Delay;
import org.quorate.client.member.Verdict;
import org.quorate.client.reading.Proven;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Wording;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.ForkEvidence;

/**
 * One member's vote at a terminal. Her finished ballot is synced to her own locked folder before it
 * is posted and stays there, so no later or concurrent run makes a second one.
 */
public final class TerminalVote {

  /** The verdict, and the file that holds her receipt if she has one. */
  public record Ending(Verdict verdict, @Nullable Path receipt) {}

  private static final String BALLOT = "ballot";

  /** The log's entry that her receipt is for, if this computer did not make it. */
  private static final String OTHER_BALLOT = "other-ballot";

  private static final String RECEIPT = "receipt.tlog-proof";

  private static final String FROM_BEFORE =
      "This is the receipt that was saved before. Check it with `quorate receipt check`.";

  /** How long she waits to learn that she need not answer. Posting finds that out in any case. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(3);

  /** How long one who holds a receipt waits for the board to confirm it. */
  private static final Duration SECOND_LOOK = Duration.ofMillis(CastingLimits.GIVE_UP);

  /** Between searches of the site's copy, whose host may fail or be given the result later. */
  private static final Duration COPY_GAP = Duration.ofSeconds(10);

  private static final DateTimeFormatter WHEN =
      DateTimeFormatter.ofPattern("d MMMM uuuu 'at' HH:mm", Locale.ENGLISH);

  private final Manifest manifest;
  private final Definition definition;
  private final VotingClient client;
  private final IntFunction<Optional<Proven>> inCopy;
  private final FutureTask<String> deadline;
  private final Dialogue dialogue;
  private final Wording wording;
  private final Set<Delay> told = ConcurrentHashMap.newKeySet();
  private final CountDownLatch over = new CountDownLatch(1);

  /** Open once the site's copy has been searched once. */
  private final CountDownLatch searched = new CountDownLatch(1);

  private boolean toldDeadline;

  /**
   * @param inCopy finds a member's ballot in the site's finished copy of the record. It may block
   * @param deadline from {@link BoardNotice}, which can take seconds. It is asked once she has
   *     given her code, and her hello or her post does not wait for it
   */
  public TerminalVote(
      Manifest manifest,
      VotingClient client,
      IntFunction<Optional<Proven>> inCopy,
      Callable<String> deadline,
      Dialogue dialogue,
      Wording wording) {
    this.inCopy = inCopy;
    this.deadline = new FutureTask<>(deadline);
    this.wording = wording;
    this.manifest = manifest;
    this.definition = manifest.definition();
    this.client = client;
    this.dialogue = dialogue;
  }

  /**
   * Blocks until the verdict is final.
   *
   * @param code null to ask for it
   * @param answers null to ask for them
   * @param data holds a folder for each election and member
   * @throws IllegalStateException if it is too early, or t authorities do not know the code
   */
  public Ending run(@Nullable String code, boolean @Nullable [] answers, Path data)
      throws IOException, InterruptedException {
    dialogue.say(SafeText.blanked(wording.title()));
    Credential credential = code == null ? dialogue.askCode(manifest) : read(code);
    Thread.startVirtualThread(deadline);
    try (DataFolder folder =
        DataFolder.open(data.resolve(manifest.idHex()).resolve("member-" + credential.member()))) {
      Verdict verdict = preferProof(credential, answers, folder);
      Proven logged =
          switch (verdict) {
            case Verdict.Receipt receipt -> new Proven(receipt.ballot(), receipt.proof());
            case Verdict.AlreadyVoted earlier -> new Proven(earlier.ballot(), earlier.proof());
            case Verdict.Revoked _, Verdict.Closed _, Verdict.Invalid _ -> null;
          };
      if (logged == null) {
        // Her ballot stays even if it was refused: refusals are unsigned, and a second could leak.
        return new Ending(verdict, null);
      }
      if (verdict instanceof Verdict.AlreadyVoted) {
        folder.write(OTHER_BALLOT, logged.entry());
      }
      folder.write(RECEIPT, logged.proof());
      warnOfFork(folder);
      return new Ending(verdict, folder.resolve(RECEIPT));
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

  /** That the replicas refuse her, or are not running, is unsigned. A receipt outweighs it. */
  private Verdict preferProof(
      Credential credential, boolean @Nullable [] answers, DataFolder folder)
      throws IOException, InterruptedException {
    Path file = folder.resolve(BALLOT);
    byte[] saved = Files.exists(file) ? Files.readAllBytes(file) : null;
    Verdict held = savedReceipt(folder);
    CompletableFuture<Verdict> copied = searchCopy(credential.member(), saved);
    try {
      Verdict verdict = decide(credential, answers, folder, saved, held, copied);
      return verdict instanceof Verdict.Invalid ? awaitSearch(copied).orElse(verdict) : verdict;
    } catch (BoardNotice.NotRunning down) {
      if (held == null) {
        return awaitSearch(copied).orElseThrow(() -> down);
      }
      dialogue.say("The board is not running, so this is the receipt that was saved before.");
      return held;
    }
  }

  private Optional<Verdict> awaitSearch(CompletableFuture<Verdict> copied)
      throws InterruptedException {
    if (searched.getCount() > 0) {
      dialogue.say("Looking for your ballot in the site's copy of the record.");
      searched.await();
    }
    return Futures.answer(copied);
  }

  private Verdict decide(
      Credential credential,
      boolean @Nullable [] answers,
      DataFolder folder,
      byte @Nullable [] saved,
      @Nullable Verdict held,
      CompletableFuture<Verdict> copied)
      throws IOException, InterruptedException {
    int member = credential.member();
    if (saved != null) {
      if (!MemberMessage.isSigned(manifest, Label.BALLOT, key(credential), saved)) {
        tellDeadline();
        return judgeOnBoard(member, saved, folder.resolve(BALLOT), copied);
      }
      dialogue.say("This computer has already made your ballot. Its answers stand.");
      return held == null
          ? await(client.post(member, saved, client.anyReplica()), copied)
          : confirm(() -> client.post(member, saved, client.anyReplica()), held);
    }
    if (held != null) {
      Optional<Verdict> known =
          confirm(() -> client.lookUp(member, client.anyReplica()), Optional.of(held));
      if (known.isPresent()) {
        return known.get();
      }
      if (!client.boardShowsAHead(SECOND_LOOK)) {
        dialogue.say("The replicas show no log of this election. " + FROM_BEFORE);
        return held;
      }
    }
    CompletableFuture<Prepared> refusal = new CompletableFuture<>();
    var _ = copied.thenAccept(verdict -> refusal.complete(new Prepared.Refused(verdict)));
    SavedTicket ticket = new SavedTicket(folder, manifest, member);
    Observer observer = observer(ticket, refusal);
    Visit visit = client.arrive(credential, observer, ticket.get());
    try {
      CompletableFuture<Prepared> prepared =
          visit.prepared().applyToEither(refusal, first -> first);
      tellDeadline();
      awaitGreeting(visit, prepared);
      if (!prepared.isDone()) {
        var _ =
            visit.seal(
                answers != null
                    ? answers
                    : dialogue.askAnswers(
                        manifest.parameters().layout(),
                        wording,
                        shown -> {
                          var _ = visit.review(shown);
                        }));
      }
      Prepared made = Futures.await(prepared);
      if (made instanceof Prepared.Refused(Verdict verdict)) {
        return verdict instanceof Verdict.Closed ? afterClose(member, copied) : verdict;
      }
      folder.write(BALLOT, ((Prepared.Ballot) made).bytes());
      return await(client.post(member, made, observer), copied);
    } finally {
      visit.leave();
    }
  }

  private void tellDeadline() throws InterruptedException {
    if (!toldDeadline) {
      toldDeadline = true;
      dialogue.say(Futures.await(deadline));
    }
  }

  private MemberKey key(Credential credential) {
    return MemberKey.derive(manifest, List.of(credential)).getFirst();
  }

  /** Completes only if the site's copy has her ballot. Nothing that could succeed waits for it. */
  private CompletableFuture<Verdict> searchCopy(int member, byte @Nullable [] saved) {
    CompletableFuture<Verdict> found = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            do {
              inCopy
                  .apply(member)
                  .map(logged -> verdict(logged, Arrays.equals(logged.entry(), saved)))
                  .ifPresent(found::complete);
              searched.countDown();
            } while (!found.isDone() && !over.await(COPY_GAP.toMillis(), TimeUnit.MILLISECONDS));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } finally {
            searched.countDown();
          }
        });
    return found;
  }

  /**
   * Either the file or the code is wrong. Only the board has her key, and can tell which. The
   * ballot may also have been posted before its file was damaged.
   */
  private Verdict judgeOnBoard(
      int member, byte[] saved, Path file, CompletableFuture<Verdict> copied)
      throws InterruptedException {
    dialogue.say("This code does not fit the ballot that is saved here. Asking the board.");
    Optional<Verdict> known = lookUp(member, copied);
    if (known.isPresent()) {
      return known.get();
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
    return posted instanceof Verdict.Receipt hers
        ? new Verdict.AlreadyVoted(hers.position(), hers.ballot(), hers.proof())
        : posted;
  }

  /** From the board or the site's copy, whichever answers first. */
  private Optional<Verdict> lookUp(int member, CompletableFuture<Verdict> copied)
      throws InterruptedException {
    return Futures.await(
        client
            .lookUp(member, client.anyReplica())
            .applyToEither(copied.thenApply(Optional::of), v -> v));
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
   * The board's answer, or what she holds if none comes soon or it is an unsigned refusal. A
   * receipt is no reason not to ask, since a board that was restored may lack her ballot.
   */
  private <T> T confirm(Supplier<CompletableFuture<T>> ask, T held) throws InterruptedException {
    tellDeadline();
    var _ = Futures.await(client.findBoard());
    T answer =
        Futures.await(
            ask.get().completeOnTimeout(held, SECOND_LOOK.toMillis(), TimeUnit.MILLISECONDS));
    if (answer.equals(held)) {
      dialogue.say("The board does not answer, so this is the receipt that was saved before.");
    } else if (answer instanceof Verdict.Invalid) {
      dialogue.say(
          "The replicas refuse the ballot with no proof, and may serve another election now. "
              + FROM_BEFORE);
      return held;
    }
    return answer;
  }

  /** Null unless the file is a valid receipt for a ballot that lies beside it. */
  private @Nullable Verdict savedReceipt(DataFolder folder) {
    Verdict own = savedReceipt(folder, BALLOT);
    return own != null ? own : savedReceipt(folder, OTHER_BALLOT);
  }

  private @Nullable Verdict savedReceipt(DataFolder folder, String name) {
    try {
      byte[] ballot = Files.readAllBytes(folder.resolve(name));
      byte[] proof = Files.readAllBytes(folder.resolve(RECEIPT));
      return verdict(new Proven(ballot, proof), name.equals(BALLOT));
    } catch (IOException | IllegalArgumentException none) {
      return null;
    }
  }

  private Verdict verdict(Proven logged, boolean madeHere) {
    long position = logged.verify(manifest.policy()).index();
    return madeHere
        ? new Verdict.Receipt(position, logged.entry(), logged.proof())
        : new Verdict.AlreadyVoted(position, logged.entry(), logged.proof());
  }

  private Observer observer(SavedTicket saved, CompletableFuture<Prepared> refusal) {
    return new Observer() {
      @Override
      public void delayed(Delay delay, int quote) {
        explain(delay, quote, refusal);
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
  private Verdict afterClose(int member, CompletableFuture<Verdict> copied)
      throws InterruptedException {
    dialogue.say("Voting has closed. Asking the board whether this code has voted.");
    while (true) {
      Optional<Verdict> known = lookUp(member, copied);
      if (known.isPresent()) {
        return known.get();
      }
      // Those that answered have not reached the close yet.
      Thread.sleep(CastingLimits.FIRST_CONNECTION_GAP);
    }
  }

  /** Spares her the questions if she has voted, or has come outside the voting hours. */
  private void awaitGreeting(Visit visit, CompletableFuture<Prepared> prepared)
      throws InterruptedException {
    Object first =
        Futures.await(
            CompletableFuture.anyOf(visit.greeted(), prepared)
                .completeOnTimeout(true, FIRST_LOOK.toMillis(), TimeUnit.MILLISECONDS));
    Instant opens = definition.opens();
    if (first instanceof Instant theirs
        && theirs.isBefore(opens)
        && Instant.now().isBefore(opens)) {
      // She is asking other sealers whether they agree.
      var _ =
          Futures.await(
              CompletableFuture.anyOf(prepared)
                  .completeOnTimeout(true, FIRST_LOOK.toMillis(), TimeUnit.MILLISECONDS));
    }
  }

  private Verdict await(CompletableFuture<Verdict> post, CompletableFuture<Verdict> copied)
      throws InterruptedException {
    tellDeadline();
    dialogue.say("Posting the ballot. It is not cast until there is a receipt.");
    dialogue.say("If this is interrupted, run the same command again.");
    return Futures.await(post.applyToEither(copied, v -> v));
  }

  /** The authorities' word that it is too early stops her only if her own clock agrees. */
  private void explain(Delay delay, int quote, CompletableFuture<Prepared> refusal) {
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
              quote == Beat.NOT_MOVING
                  ? "You are in a line."
                  : "You are in a line. The wait is about %d s.".formatted(quote / 1000 + 1);
          case BOARD_IS_SLOW -> "The board is slow to answer. Still waiting.";
          case TOO_FEW_AUTHORITIES -> "Too few authorities answer. Still trying.";
        };
    boolean early =
        delay == Delay.AUTHORITIES_SAY_EARLY && Instant.now().isBefore(definition.opens());
    if (early || delay == Delay.CODE_NOT_RECOGNISED) {
      refusal.completeExceptionally(new IllegalStateException(why));
    } else if (told.add(delay)) {
      dialogue.say(
          delay == Delay.AUTHORITIES_SAY_EARLY
              ? "The authorities' clocks have not reached the opening. Still waiting."
              : why);
    }
  }

  private void warnOfFork(DataFolder folder) throws IOException {
    try {
      client.compareHeads();
    } catch (IOException e) {
      dialogue.say("The replicas' histories could not be compared; check your receipt later.");
    }
    for (ForkEvidence evidence : client.forks()) {
      folder.write(evidence.fileName(), evidence.encode());
      dialogue.say(
          "WARNING: the board shows two histories. Give the organiser this proof: "
              + folder.resolve(evidence.fileName()));
    }
  }
}
