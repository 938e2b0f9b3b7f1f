package org.quorate.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ExtensionFiles;
import org.quorate.election.SmallFile;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.election.standing.ExtensionCall.Answer;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.operations.closing.LaterClose;
import org.quorate.protocol.definition.Manifest;

/**
 * The organiser's latest request for a later close of one vote, and the operator's answer. Her
 * approval has no file of its own: it is her authority's signature on that time.
 */
public final class ExtensionFolder {
  /** Her counter may have to wake first. */
  private static final Duration REPLY_TIME = Duration.ofSeconds(10);

  private final VoteFolder vote;
  private final Path asked;
  private final TimeFile declined;

  ExtensionFolder(VoteFolder vote) {
    this.vote = vote;
    asked = vote.dir.resolve("extension");
    declined = new TimeFile(vote.dir.resolve("extension.declined"));
  }

  /** Stores it in place of any other. */
  Answer take(ExtensionCall call, Instant now) throws IOException {
    Answer answer = answerTo(call.closes());
    if (answer == Answer.WAITING) {
      Require.that(vote.state() == VoteFolder.State.RUNNING, "the vote is not open here.");
      Require.that(
          call.closes().isAfter(now) && call.closes().isAfter(vote.closes()),
          "the close can only be moved to a later time that has not passed.");
    }
    if (!latest().equals(Optional.of(call))) {
      PendingFile.replace(asked, call.encode());
    }
    return answer;
  }

  private Optional<ExtensionCall> latest() throws IOException {
    try {
      return Files.exists(asked)
          ? Optional.of(ExtensionCall.decode(SmallFile.read(asked, ExtensionCall.MAX_BYTES)))
          : Optional.empty();
    } catch (IllegalArgumentException damaged) {
      return Optional.empty(); // Her next call replaces it.
    }
  }

  /** The request, if it waits for the operator and could still have an effect. */
  public Optional<ExtensionCall> waiting(Instant now) throws IOException {
    ExtensionCall call = latest().orElse(null);
    return call != null
            && vote.state() == VoteFolder.State.RUNNING
            && call.closes().isAfter(now)
            && call.closes().isAfter(vote.closes())
            && answerTo(call.closes()) == Answer.WAITING
        ? Optional.of(call)
        : Optional.empty();
  }

  private Answer answerTo(Instant closes) throws IOException {
    int own = vote.request().authorities().indexOf(vote.self) + 1;
    Require.that(own > 0 && vote.isSetUp(), "it is not an authority of that vote.");
    Manifest manifest = ElectionFolder.readManifest(vote.election);
    if (new ExtensionFiles(manifest, vote.election)
        .list().stream().anyMatch(it -> it.authority() == own && it.deadline().equals(closes))) {
      return Answer.APPROVED;
    }
    return declined.read().equals(Optional.of(closes)) ? Answer.DECLINED : Answer.WAITING;
  }

  public void decline(Instant closes) throws IOException {
    Require.that(
        answerTo(closes) != Answer.APPROVED,
        "your authority has signed that time, and cannot take it back.");
    declined.write(closes);
  }

  /**
   * Does what {@code quorate election extend} does, and says in sentences where the extension
   * stands. It blocks, and works while the service is down.
   */
  public List<String> approve(Instant closes, InstantSource clock)
      throws IOException, InterruptedException {
    var _ = answerTo(closes);
    Require.that(vote.state() == VoteFolder.State.RUNNING, "the vote is not open here.");
    AuthorityKeyring keys = AuthorityKeyring.read(vote.authorityKeys);
    Manifest manifest = ElectionFolder.readManifest(vote.election);
    try (Network own = Directory.open(HttpNetwork.node(keys.tls(), 1), manifest, vote.election)) {
      LaterClose later =
          new LaterClose(vote.election, vote.authorityKeys, keys, own, clock, REPLY_TIME);
      return later.check(closes)
          ? later.sign(closes, _ -> {})
          : Stream.concat(
                  Stream.of("The deadline is " + later.text(closes) + " already."),
                  later.replaceHold(closes).stream())
              .toList();
    }
  }
}
