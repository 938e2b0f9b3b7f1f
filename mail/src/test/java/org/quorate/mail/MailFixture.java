package org.quorate.mail;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.mail.Mailing.Resend;
import org.quorate.mail.Messages.Kind;
import org.quorate.memberlist.MemberList;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;

/** An election, and a file of its codes that a test may change. Member i has the id 100 + i. */
abstract class MailFixture {
  static final int MEMBERS = 30;
  static Manifest manifest;
  static List<String> codes;

  @TempDir Path dir;
  String headings = "member_id,name,email,code,link,Language,Street";
  final List<String> rows = new ArrayList<>();
  final List<Path> templates = new ArrayList<>();
  final List<String> only = new ArrayList<>();
  final List<String> said = new CopyOnWriteArrayList<>();
  volatile VotingState voting;

  @BeforeAll
  static void makeElection(@TempDir Path made) throws IOException {
    if (manifest == null) {
      manifest = LocalElection.offline(2, 4).members(MEMBERS).create(made).folder().manifest();
      codes =
          Credential.generate(manifest.definition(), 0, MEMBERS).stream()
              .map(c -> c.code(manifest))
              .toList();
    }
  }

  @BeforeEach
  void listMembers() {
    voting = VotingState.atStart(manifest.definition());
    IntStream.range(0, MEMBERS)
        .forEach(i -> rows.add(row(i, "Member " + i, "m" + i + "@example.org", "")));
  }

  static String row(int i, String name, String email, String language) {
    return "%d,\"%s\",%s,%s,https://vote.example.org/#%4$s,%s,1 Mill Lane\n"
        .formatted(100 + i, name, email, codes.get(i), language);
  }

  MailMerge unchecked(Messages messages) throws IOException {
    Path file =
        Files.writeString(dir.resolve("codes.csv"), headings + "\n" + String.join("", rows));
    return new MailMerge(MemberList.of(file), manifest, messages, () -> voting);
  }

  MailMerge merge(Kind kind) throws IOException {
    MailMerge merge =
        unchecked(new Messages(manifest.definition(), List.of(), kind, templates, ""));
    if (!only.isEmpty()) {
      merge.restrictTo(only);
    }
    said.addAll(merge.check(Progress.NONE));
    return merge;
  }

  static Mailing.Settings settings(double rate, int round, Resend resend, Duration patience) {
    return new Mailing.Settings(rate, 3, round, resend, Duration.ofMillis(1), patience);
  }

  String run(Mailing run) throws IOException {
    return run.send(dir.resolve("sent"), dir.resolve("failed.csv"), Progress.NONE, said::add)
        .write(dir.resolve("codes.csv"));
  }

  void template(String name, String text) throws IOException {
    templates.add(Files.writeString(dir.resolve(name), text));
  }

  static void assertHolds(String wanted, String text) {
    assertTrue(text.contains(wanted), () -> "no \"" + wanted + "\" in:\n" + text);
  }
}
