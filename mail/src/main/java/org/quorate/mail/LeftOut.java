package org.quorate.mail;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.mail.MailMerge.Use;
import org.quorate.memberlist.Member;

/** The members who get nothing, because they have no code that can vote. */
final class LeftOut {
  private final SomeIds revoked = new SomeIds();
  private final SomeIds voted = new SomeIds();
  private final SomeIds notSent = new SomeIds();

  /** Returns whether she is one of them. */
  boolean add(Member member, Use use) {
    if (use != Use.LIVE) {
      (use == Use.REVOKED ? revoked : use == Use.NOT_SENT ? notSent : voted).add(member);
    }
    return use != Use.LIVE;
  }

  List<String> lines() {
    return Stream.of(
            revoked.line("Left out, since the code in this file was replaced or revoked"),
            voted.line("Left out, since the code has voted"),
            notSent.line("Left out, since no code has gone to her present address"))
        .flatMap(Optional::stream)
        .toList();
  }
}
