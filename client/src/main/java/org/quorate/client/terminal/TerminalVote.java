package org.quorate.client.terminal;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.Futures;
import org.quorate.client.casting.Observer.Delay;
import org.quorate.client.casting.Prepared;
import org.quorate.client.casting.Verdict;
import org.quorate.client.casting.Visit;
import org.quorate.client.casting.VotingClient;
import org.quorate.election.SafeText;
import org.quorate.election.Zones;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.Wording;
import org.quorate.tlog.ForkEvidence;

/**
 * One member's vote at a terminal. Her finished ballot is synced to her own locked folder before it
 * is posted and stays there, so no later or concurrent run makes a second one.
 */
public final class TerminalVote {

  /** The verdict, and the file that holds her receipt if she has one. */
  public record Ending(Verdict verdict, @Nullable Path receipt) {}

  private static final String BALLOT = "ballot";
  private static final String RECEIPT = "receipt.tlog-proof";

  /** How long she waits to learn that she need not answer. Posting finds that out in any case. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(3);

  private static final DateTimeFormatter WHEN =
      DateTimeFormatter.ofPattern("d MMMM uuuu 'at' HH:mm", Locale.ENGLISH);

  private final Manifest manifest;
  private final Definition definition;
  private final VotingClient client;
  private final Dialogue dialogue;
  private final Wording wording;
  private final Set<Delay> told = ConcurrentHashMap.newKeySet();

  public TerminalVote(Manifest manifest, VotingClient client, Dialogue dialogue, Wording wording) {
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
   * @throws IllegalStateException if t authorities say that it is too early or the code is unknown
   */
  public Ending run(@Nullable String code, boolean @Nullable [] answers, Path data)
      throws IOException, InterruptedException {
    dialogue.say(SafeText.blanked(wording.title()));
    Credential credential = code == null ? dialogue.askCode(manifest) : read(code);
    try (DataFolder folder =
        DataFolder.open(data.resolve(manifest.idHex()).resolve("member-" + credential.member()))) {
      Verdict verdict = decide(credential, answers, folder);
      byte[] proof =
          switch (verdict) {
            case Verdict.Receipt receipt -> receipt.proof();
            case Verdict.AlreadyVoted earlier -> earlier.proof();
            case Verdict.Revoked _, Verdict.Closed _, Verdict.Invalid _ -> null;
          };
      if (proof == null) {
        if (verdict instanceof Verdict.Invalid) {
          Files.deleteIfExists(folder.resolve(BALLOT));
        }
        return new Ending(verdict, null);
      }
      folder.write(RECEIPT, proof);
      warnOfFork(folder);
      return new Ending(verdict, folder.resolve(RECEIPT));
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

  private Verdict decide(Credential credential, boolean @Nullable [] answers, DataFolder folder)
      throws IOException, InterruptedException {
    if (Files.exists(folder.resolve(BALLOT))) {
      dialogue.say("This computer has already made your ballot. Its answers stand.");
      return post(credential, Files.readAllBytes(folder.resolve(BALLOT)));
    }
    CompletableFuture<Prepared> refusal = new CompletableFuture<>();
    Visit visit = client.arrive(credential, delay -> explain(delay, refusal));
    try {
      CompletableFuture<Prepared> prepared =
          visit.prepared().applyToEither(refusal, first -> first);
      Optional<Verdict> known = firstLook(credential, prepared);
      if (known.isPresent()) {
        return known.get();
      }
      var _ =
          visit.seal(
              answers != null
                  ? answers
                  : dialogue.askAnswers(manifest.parameters().layout(), wording, visit::review));
      return switch (Futures.await(prepared)) {
        case Prepared.Refused(Verdict verdict) -> verdict;
        case Prepared.Ballot(byte[] ballot) -> {
          folder.write(BALLOT, ballot);
          yield post(credential, ballot);
        }
      };
    } finally {
      visit.leave();
    }
  }

  /** Spares her the questions if she has voted, or has come outside the voting hours. */
  private Optional<Verdict> firstLook(Credential credential, CompletableFuture<Prepared> prepared)
      throws InterruptedException {
    long millis = FIRST_LOOK.toMillis();
    Optional<Verdict> known =
        Futures.await(
            client
                .lookUp(credential.member(), client.anyReplica())
                .completeOnTimeout(Optional.empty(), millis, TimeUnit.MILLISECONDS));
    if (known.isEmpty() && Instant.now().isBefore(definition.opens())) {
      Futures.await(
          prepared.thenRun(() -> {}).completeOnTimeout(null, millis, TimeUnit.MILLISECONDS));
    }
    return known;
  }

  private Verdict post(Credential credential, byte[] ballot) throws InterruptedException {
    dialogue.say("Posting the ballot. It is not cast until there is a receipt.");
    dialogue.say("If this is interrupted, run the same command again.");
    return Futures.await(client.post(credential.member(), ballot, client.anyReplica()));
  }

  private void explain(Delay delay, CompletableFuture<Prepared> refusal) {
    String why =
        switch (delay) {
          case AUTHORITIES_SAY_EARLY ->
              "voting opens on "
                  + WHEN.format(Zones.at(definition.opens(), definition.zone()))
                  + " "
                  + definition.zone()
                  + "; come back then";
          case CODE_NOT_RECOGNISED -> "the authorities do not know this code; tell the organiser";
          case AUTHORITIES_SAY_CLOSED -> "Voting time is over. Waiting for the board to prove it.";
          case AUTHORITIES_BUSY -> "The authorities are busy. Still trying.";
          case TOO_FEW_AUTHORITIES -> "Too few authorities answer. Still trying.";
        };
    if (delay == Delay.AUTHORITIES_SAY_EARLY || delay == Delay.CODE_NOT_RECOGNISED) {
      refusal.completeExceptionally(new IllegalStateException(why));
    } else if (told.add(delay)) {
      dialogue.say(why);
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
