package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.mail.SentLog.State;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Manifest;

/** If a message's key changed, a mailing that was taken up again would send it twice. */
class FrozenSentLogTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/registrars");

  private final MemberList codes = MemberList.of(FROZEN.resolve("codes.csv"));

  @Test
  void eachKindOfMessageAndEachState(@TempDir Path folder) throws IOException {
    try (SentLog log = SentLog.open(folder.resolve("sent"))) {
      log.noteSite("https://vote.example.org/");
      log.noteElection(ElectionFolder.readManifest(FROZEN.resolve("election")).idHex());
      log.noteFact(SentCodes.EVERYONE);
      for (Messages.Kind kind : Messages.Kind.values()) {
        for (State state : State.values()) {
          MessageKeys keys = keys(kind, log);
          if (state == State.SENT) {
            keys.noteSent(firstMember());
          } else {
            log.noteEnd(keys.of(firstMember()), state, keys.whose(firstMember()));
          }
        }
      }
      log.noteFact(SentCodes.ROUND + 1);
    }
    assertEquals(
        Files.readString(FROZEN.resolve("sent")), Files.readString(folder.resolve("sent")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"sent-1", "sent-2", "sent-3"})
  void aLogOfAnEarlierVersionStillKnowsHerMessage(String name, @TempDir Path folder)
      throws IOException {
    try (SentLog log = SentLog.open(Files.copy(FROZEN.resolve(name), folder.resolve("sent")))) {
      assertEquals(State.SENT, keys(Messages.Kind.CODE, log).before(firstMember()));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sent-1", "sent-2", "sent-3"})
  void theNextMailingNotesWhoseCodeSuchAMessageHeld(String name, @TempDir Path folder)
      throws IOException {
    Manifest manifest = ElectionFolder.readManifest(FROZEN.resolve("election"));
    Path file = Files.copy(FROZEN.resolve(name), folder.resolve("sent"));
    for (int run = 0; run < 2; run++) {
      try (SentLog log = SentLog.open(file)) {
        log.noteElection(manifest.idHex());
        keys(Messages.Kind.CODE, log).noteIfSentByEarlierRelease(firstMember());
      }
    }
    assertEquals("{2}", SentCodes.in(file, manifest).indexes().toString());
    assertEquals(
        name.equals("sent-1") ? 2 : 1,
        Files.readAllLines(file).stream().filter(SentCodes.FACT.asPredicate()).count());
    assertEquals(SentLog.countsIn(FROZEN.resolve(name)), SentLog.countsIn(file));
  }

  private MessageKeys keys(Messages.Kind kind, SentLog log) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(FROZEN.resolve("election"));
    Messages messages = new Messages(manifest.definition(), List.of(), kind, List.of(), "");
    MailMerge merge =
        new MailMerge(codes, manifest, messages, () -> VotingState.atStart(manifest.definition()));
    return new MessageKeys(merge, 1, log);
  }

  private Member firstMember() throws IOException {
    List<Member> members = new ArrayList<>();
    codes.forEach("Reading", Progress.NONE, members::add);
    return members.getFirst();
  }
}
