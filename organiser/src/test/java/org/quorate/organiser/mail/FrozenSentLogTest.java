package org.quorate.organiser.mail;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.organiser.mail.SentLog.State;
import org.quorate.organiser.members.Member;
import org.quorate.organiser.members.MemberList;
import org.quorate.protocol.definition.Manifest;

/** If a message's key changed, a mailing that was taken up again would send it twice. */
class FrozenSentLogTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/registrars");

  @Test
  void eachKindOfMessageAndEachState(@TempDir Path folder) throws IOException {
    Manifest manifest = ElectionFolder.readManifest(FROZEN.resolve("election"));
    MemberList codes = MemberList.of(FROZEN.resolve("codes.csv"));
    List<Member> members = new ArrayList<>();
    codes.forEach("Reading", Progress.NONE, members::add);
    try (SentLog log = SentLog.open(folder.resolve("sent"))) {
      log.noteSite("https://vote.example.org/");
      for (Messages.Kind kind : Messages.Kind.values()) {
        Messages messages = new Messages(manifest.definition(), List.of(), kind, List.of(), "");
        MailMerge merge =
            new MailMerge(
                codes, manifest, messages, () -> VotingState.atStart(manifest.definition()));
        for (State state : State.values()) {
          log.note(new MessageKeys(merge, 1, log).of(members.getFirst()), state);
        }
      }
    }
    assertEquals(
        Files.readString(FROZEN.resolve("sent")), Files.readString(folder.resolve("sent")));
  }
}
