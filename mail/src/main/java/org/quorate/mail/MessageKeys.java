package org.quorate.mail;

import java.io.IOException;
import java.util.Comparator;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import org.quorate.mail.Messages.Kind;
import org.quorate.mail.SentLog.State;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberIds;

/**
 * Names messages in the log. A corrected address or a replaced code makes a new message. A new
 * order of rows does not, nor does an id that has lost its leading zeros.
 */
record MessageKeys(MailMerge merge, int round, SentLog log) {
  /** Spreadsheets keep no more digits of a number. */
  private static final int WIDEST_ID = 15;

  UUID of(Member member) {
    return merge.kind() == Kind.REMINDER
        ? key(member, MemberIds.likeness(member.id()), "")
        : key(member, "", merge.cell(member, "code"));
  }

  /** The same for her messages of one kind, whatever their address. */
  String whose(Member member) {
    return merge.kind()
        + " "
        + merge
            .place(member)
            .map(String::valueOf)
            .orElseGet(
                () ->
                    SentLog.key(merge.manifest.idHex(), MemberIds.likeness(member.id()))
                        .toString());
  }

  void noteSent(Member member) throws IOException {
    if (merge.kind() == Kind.CODE) {
      log.noteSent(of(member), whose(member), merge.sentCode(member));
    } else {
      log.noteEnd(of(member), State.SENT, whose(member));
    }
  }

  /** Those logs do not say whose code a message held, and only the file of codes can tell. */
  void noteIfSentByEarlierRelease(Member member) throws IOException {
    if (merge.kind() == Kind.CODE && log.lacksFact(of(member)) && before(member) == State.SENT) {
      if (log.before(of(member)).isPresent()) {
        noteSent(member);
      } else {
        // Version 1 has the message under another key, and it must not be counted twice.
        log.noteFact(merge.sentCode(member).fact());
      }
    }
  }

  /** The state that earlier runs left. */
  State before(Member member) {
    return log.before(of(member)).orElseGet(() -> inVersion1(member));
  }

  /** Those keys held the id as it was spelled then, so this tries it with each number of zeros. */
  private State inVersion1(Member member) {
    if (!log.hasVersion1Keys()) {
      return State.UNSENT;
    }
    String id = member.id();
    String code = merge.cell(member, "code");
    return IntStream.rangeClosed(0, id.matches("\\d+") ? Math.max(0, WIDEST_ID - id.length()) : 0)
        .mapToObj(zeros -> log.before(key(member, "0".repeat(zeros) + id, code)))
        .map(state -> state.orElse(State.UNSENT))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private UUID key(Member member, String id, String code) {
    return SentLog.key(
        merge.manifest.idHex(),
        merge.kind() + " " + round,
        id,
        member.address().orElse("").toLowerCase(Locale.ROOT),
        code);
  }
}
