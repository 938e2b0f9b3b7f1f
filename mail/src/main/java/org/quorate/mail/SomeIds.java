package org.quorate.mail;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Member;

/** Counts members, and names the first few. */
final class SomeIds {
  private static final int NAMED = 10;

  private final List<String> first = new ArrayList<>();
  private long count;

  void add(Member member) {
    add(member.id());
  }

  void add(String id) {
    if (count++ < NAMED) {
      first.add(id);
    }
  }

  Optional<String> line(String what) {
    return count == 0
        ? Optional.empty()
        : Optional.of(
            "%s: %s (%s%s)."
                .formatted(
                    what,
                    DisplayText.count(count),
                    DisplayText.quoted(first),
                    count > NAMED ? " and more" : ""));
  }
}
