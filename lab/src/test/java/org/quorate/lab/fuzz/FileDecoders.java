package org.quorate.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quorate.lab.fuzz.Decoders.text;
import static org.quorate.lab.fuzz.Decoders.utf8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.quorate.election.HexFields;
import org.quorate.election.Progress;
import org.quorate.group.Point;
import org.quorate.lab.drill.fleet.HostList;
import org.quorate.lab.drill.workload.WorkloadFile;
import org.quorate.lab.fuzz.Decoders.Target;
import org.quorate.mail.MailMerge;
import org.quorate.mail.Messages;
import org.quorate.mail.SentLog;
import org.quorate.mail.VotingState;
import org.quorate.memberlist.MemberList;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.setup.Invitation;
import org.quorate.setup.electionfile.ElectionFile;
import org.quorate.voter.terminal.CheckLink;
import org.quorate.voter.terminal.Pasted;

/** The decoders of files that people write, save or paste. */
final class FileDecoders {
  private FileDecoders() {}

  static List<Target> targets(Manifest manifest, byte[] key) {
    List<Target> targets = new ArrayList<>();
    Path file = scratchFile();
    targets.add(new Target("tls-key", TlsIdentity.generate().encode(), TlsIdentity::decode));
    targets.add(
        new Target(
            "key-file",
            new HexFields("officer-card").put("signing", key).encode(),
            HexFields::decode));
    targets.add(
        new Target(
            "hosts",
            utf8("a:7000 replica:1 authority\nb load\n"),
            input -> HostList.parse(text(input), 4)));
    targets.add(
        new Target(
            "workload",
            utf8(
                """
            {"name": "n", "seed": 1, "members": 900, "replicas": 4, "yes_share": [0.5], "repeat_share": 0.1,
             "phases": [{"seconds": 3, "from_per_s": 5, "to_per_s": 25}], "close_at_s": 2,
             "faults": [{"at_s": 1, "for_s": 1, "kind": "lie", "how": "censor", "target": "replica:leader"}]}
            """),
            WorkloadFile::parse));
    targets.add(
        new Target(
            "member-list",
            utf8(
                "Members\r\n\r\nMember ID;Name;E-mail\r\n007;\"Ng; Ada\";a@example.org\r\n8;Bo;\r\n"),
            input -> MemberList.of(Files.write(file, input)).check(Progress.NONE)));
    targets.add(
        new Target(
            "member-workbook",
            workbook(),
            input -> MemberList.of(Files.write(file, input)).check(Progress.NONE)));
    targets.add(
        new Target(
            "pasted-code",
            utf8(
                "<https://a.example/?u=%2F%23"
                    + Credential.of(manifest, 1, new byte[16]).code(manifest)
                    + "&x>."),
            input -> Credential.parse(manifest, Pasted.code(new String(input, UTF_8)))));
    targets.add(
        new Target(
            "pasted-receipt",
            utf8(
                "Hi\n> c2sp.org/tlog-proof@v1\n> index 1\n> %1$s=\n>\n> quorate/ab\n> 2\n> %1$s=\n>\n> — quorate/ab %2$s=\n"
                    .formatted("h".repeat(43), "s".repeat(91))),
            input -> Pasted.receipts(new String(input, UTF_8))));
    targets.add(
        new Target(
            "check-link",
            utf8(new CheckLink.Mark(Point.BASE, 1).fragment()),
            input -> {
              if (CheckLink.read(new String(input, UTF_8), 3).isEmpty()) {
                throw new IllegalArgumentException("not a whole link");
              }
            }));
    targets.add(
        new Target(
            "invitation",
            utf8("quorate://a.example:7000/replica/" + "ab".repeat(32) + "/" + "cd".repeat(16)),
            input -> Invitation.parse(new String(input, UTF_8))));
    Path list = scratchFile();
    targets.add(
        new Target(
            "mail-template",
            utf8("Subject: {{title}}\n\nDear {{name|member}}, vote by {{closes}}.\n"),
            input ->
                new MailMerge(
                        MemberList.of(Files.writeString(list, "member_id,name\n1,Al\n")),
                        manifest,
                        new Messages(
                            manifest.definition(),
                            List.of(),
                            Messages.Kind.REMINDER,
                            List.of(Files.write(file, input)),
                            ""),
                        () -> VotingState.atStart(manifest.definition()))
                    .check(Progress.NONE)));
    targets.add(
        new Target(
            "sent-log",
            utf8(
                "quorate-sent-log/1\nSENT "
                    + new UUID(1, 2)
                    + "\nquorate-sent-log/2\nSITE https://a.example/\nquorate-sent-log/3\nFAILED "
                    + new UUID(3, 4)
                    + " CODE 7\nquorate-sent-log/4\nELECTION 00\nEVERYONE\nSENT "
                    + new UUID(5, 6)
                    + " CODE 7 0123abcd\nROUND 1\n"),
            input -> SentLog.countsIn(Files.write(file, input))));
    targets.add(
        new Target(
            "election-file",
            utf8(
                """
            version = 1
            title = "t"
            questions = ["q"]
            members = 5
            time_zone = "Europe/Oslo"
            opens = "2030-01-01T09:00"
            closes = "2030-01-02T09:00"
            [[authority]]
            name = "a"
            address = "a:1"
            """),
            input -> ElectionFile.read(Files.write(file, input))));
    return targets;
  }

  private static byte[] workbook() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (Workbook book = new Workbook(bytes, "fuzz", "1.0")) {
      Worksheet sheet = book.newWorksheet("Members");
      sheet.value(0, 0, "Member No");
      sheet.value(1, 0, 41);
      sheet.style(1, 0).format("0000").set();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Path scratchFile() {
    try {
      Path file = Files.createTempFile("quorate-fuzz", null);
      file.toFile().deleteOnExit();
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
