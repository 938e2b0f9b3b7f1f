package org.quorate.organiser.mail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.organiser.Csv;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.Member;
import org.quorate.organiser.Problems;
import org.quorate.organiser.mail.SentLog.State;
import org.quorate.organiser.mail.SmtpConnection.Attempt;
import org.quorate.organiser.mail.SmtpConnection.Ending;

/** What a mailing did, and which members it did not reach. */
public final class MailReport {
  private static final String UNKNOWN =
      "may have been sent, since the server's answer was lost; --resend-unknown sends it again";

  private record Missed(long line, String id, String name, String email, String reason) {}

  private final List<Missed> missed = new ArrayList<>();
  private long sent;
  private long sentBefore;
  private long withoutAddress;
  private long attempted;
  long due;
  @Nullable String whyStopped;

  synchronized void add(Member member, Attempt attempt) {
    attempted++;
    if (attempt.ending() == Ending.SENT) {
      sent++;
    } else {
      miss(member, attempt.ending() == Ending.UNKNOWN ? UNKNOWN : attempt.reason());
    }
  }

  synchronized void skipped(Member member, State before) {
    if (before == State.SENT) {
      sentBefore++;
    } else if (before == State.UNKNOWN) {
      miss(member, UNKNOWN);
    } else {
      withoutAddress++;
      miss(member, member.email().isEmpty() ? "no e-mail address" : "not one e-mail address");
    }
  }

  private void miss(Member member, String reason) {
    missed.add(
        new Missed(
            member.line(),
            DisplayText.fromCell(member.id()),
            MailMerge.name(member),
            DisplayText.fromCell(member.email()),
            reason));
  }

  /** Whether everyone with an address has had her message. */
  public synchronized boolean isComplete() {
    return attempted == due && missed.size() == withoutAddress;
  }

  /** Lists everyone who was not reached in this file, and returns the report in words. */
  public synchronized String write(Path failures) throws IOException {
    missed.sort(Comparator.comparingLong(Missed::line));
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s sent, %s sent before, %s failed, %s with no usable address."
            .formatted(
                DisplayText.count(sent),
                DisplayText.count(sentBefore),
                DisplayText.count(missed.size() - withoutAddress),
                DisplayText.count(withoutAddress)));
    if (missed.isEmpty()) {
      Files.deleteIfExists(failures);
    } else {
      Problems first = new Problems();
      try (PendingFile file = PendingFile.openSecret(failures)) {
        Csv csv = new Csv(file.stream(), "member_id", "name", "email", "reason");
        for (Missed m : missed) {
          csv.row(m.id, m.name, m.email, m.reason);
          first.add(DisplayText.quoted(m.id) + ": " + m.reason);
        }
        csv.flush();
        file.commit();
      }
      first.lines().forEach(line -> lines.add("  " + line));
      lines.add(
          "They are listed in %s. Correct their addresses and run this again, or print their letters with `quorate mail letters --only %1$s`."
              .formatted(failures));
    }
    if (attempted < due) {
      lines.add(
          "Stopped with %s to go: %s%nRun the same command to go on."
              .formatted(DisplayText.count(due - attempted), whyStopped));
    }
    return String.join("\n", lines);
  }
}
