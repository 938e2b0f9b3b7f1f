package org.quorate.mail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.mail.MailMerge.Use;
import org.quorate.mail.SentLog.State;
import org.quorate.mail.SmtpConnection.Attempt;
import org.quorate.mail.SmtpConnection.Ending;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.Problems;

/** What a mailing did, and which members it did not reach. */
public final class MailReport {
  private static final String UNKNOWN =
      "may have been sent, since the server's answer was lost; --resend-unknown sends it again";

  private static final String MISADDRESSED =
      "her address has been corrected since this list was made; `quorate roll correct --codes FILE` brings a file of codes up to date";

  /** When a run sends nothing, fewer new refusals than this may well be bad addresses. */
  private static final int REFUSALS_BY_CHANCE = 3;

  private final FailureList failures;
  private final boolean serverHasWorked;
  private final boolean isOfReminders;
  private final SortedMap<Long, FailureList.Row> missed = new TreeMap<>();
  private final List<FailureList.Row> untried = new ArrayList<>();
  private final Set<Long> withoutAddress = new HashSet<>();
  private final Set<Long> notHerAddress = new HashSet<>();
  private final LeftOut leftOut = new LeftOut();
  private long sent;
  private long sentBefore;
  private long newRefusals;
  private long toGo;
  private boolean cutShort;
  private boolean oddRefusal;
  private boolean failedInARow;
  private String whyStopped = "";

  MailReport(FailureList failures, boolean serverHasWorked, boolean isOfReminders) {
    this.isOfReminders = isOfReminders;
    this.failures = failures;
    this.serverHasWorked = serverHasWorked;
  }

  synchronized void add(Member member, Attempt attempt, State before) {
    if (attempt.ending() == Ending.SENT) {
      sent++;
      failures.settle(member);
      return;
    }
    if (attempt.ending() == Ending.REFUSED) {
      newRefusals += before == State.FAILED ? 0 : 1;
      oddRefusal |= attempt.isAboutPolicy() || !serverHasWorked;
    }
    miss(member, attempt);
  }

  synchronized void skipped(Member member, State before, Use use) {
    if (before == State.SENT && use != Use.MISADDRESSED) {
      sentBefore++;
      failures.settle(member);
    } else if (use == Use.MISADDRESSED) {
      miss(member, MISADDRESSED);
    } else if (leftOut.add(member, use)) {
      failures.settle(member);
    } else if (before == State.UNKNOWN) {
      miss(member, UNKNOWN);
    } else {
      withoutAddress.add(member.line());
      miss(member, MailServer.fault(member.email()).orElse(""));
    }
  }

  /** The run stopped first. */
  synchronized void leftUnsent(Member member, Optional<Attempt> deferral) {
    toGo++;
    if (deferral.isPresent()) {
      miss(member, deferral.get());
    } else {
      failures.settle(member);
      untried.add(FailureList.Row.of(member, "not tried"));
    }
  }

  /** The list could not be read to its end. */
  synchronized void cutShort() {
    cutShort = true;
  }

  synchronized void suspectServer() {
    failedInARow = true;
  }

  synchronized void stopped(String why) {
    whyStopped = why;
  }

  private void miss(Member member, Attempt attempt) {
    if (!attempt.cause().mayBeRecipient() && attempt.ending() != Ending.UNKNOWN) {
      notHerAddress.add(member.line());
    }
    miss(member, attempt.ending() == Ending.UNKNOWN ? UNKNOWN : attempt.reason());
  }

  private void miss(Member member, String reason) {
    failures.settle(member);
    missed.put(member.line(), FailureList.Row.of(member, reason));
  }

  /** Whether everyone with an address and a live code has had her message. */
  public synchronized boolean isComplete() {
    return !cutShort && toGo == 0 && missed.size() == withoutAddress.size();
  }

  /** Whether everyone has had her turn, and somebody her message. */
  synchronized boolean endsARound() {
    return !cutShort && toGo == 0 && sent + sentBefore > 0;
  }

  public synchronized long sent() {
    return sent;
  }

  public synchronized long sentBefore() {
    return sentBefore;
  }

  /** Brings the list of failures up to date, and returns the report on this list in words. */
  public synchronized String write(Path list) throws IOException {
    int kept = failures.write(Stream.concat(missed.values().stream(), untried.stream()).toList());
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s sent, %s sent before, %s failed, %s with no usable address."
            .formatted(
                DisplayText.count(sent),
                DisplayText.count(sentBefore),
                DisplayText.count(missed.size() - withoutAddress.size()),
                DisplayText.count(withoutAddress.size())));
    if (!missed.isEmpty()) {
      Problems first = new Problems();
      // Only the first few are shown, and many members may need a letter.
      missed.entrySet().stream()
          .sorted(Comparator.comparing(entry -> withoutAddress.contains(entry.getKey())))
          .map(Map.Entry::getValue)
          .forEach(row -> first.add(DisplayText.quoted(row.id()) + ": " + row.reason()));
      first.lines().forEach(line -> lines.add("  " + line));
      lines.add("They are listed in %s. %s".formatted(failures.file, advice(list)));
    }
    if (!untried.isEmpty()) {
      lines.add(
          "%s lists the %s that were not tried."
              .formatted(failures.file, DisplayText.count(untried.size())));
    }
    if (kept > 0) {
      lines.add(
          "%s still lists %s from earlier runs.".formatted(failures.file, DisplayText.count(kept)));
    }
    lines.addAll(leftOut.lines());
    if (cutShort) {
      lines.add(
          "Stopped before the end of the list: "
              + whyStopped
              + " Those after that point are not listed.");
    } else if (toGo > 0) {
      lines.add("Stopped with %s to go: %s".formatted(DisplayText.count(toGo), whyStopped));
    }
    return String.join("\n", lines);
  }

  private String advice(Path list) {
    if (failedInARow || (sent == 0 && (oddRefusal || newRefusals >= REFUSALS_BY_CHANCE))) {
      return "The server is taking no mail, so the cause is probably not in the list. Check --smtp, --user and --from, and your quota. The next run tries these again.";
    }
    if (notHerAddress.isEmpty()) {
      return adviceOnAddresses(list);
    }
    String server =
        "For %s of them the server did not blame the address. Check --smtp, --user and --from, and your quota. The next run tries these again."
            .formatted(DisplayText.count(notHerAddress.size()));
    return notHerAddress.size() == missed.size() ? server : server + " " + adviceOnAddresses(list);
  }

  private String adviceOnAddresses(Path list) {
    if (isOfReminders) {
      // The file of codes, which letters need, has usually been deleted by now.
      return "Where an address is wrong, correct it with `quorate roll correct`, make a new list with `quorate roll waiting`, and run this again.";
    }
    return "Where an address is wrong, correct it with `quorate roll correct --codes %s` and run this again. Or print letters with `quorate mail letters --only %s`."
        .formatted(list, failures.file);
  }
}
