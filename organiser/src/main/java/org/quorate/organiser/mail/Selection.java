package org.quorate.organiser.mail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.election.Progress;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.MemberIds;
import org.quorate.organiser.members.MemberList;
import org.quorate.organiser.members.Problems;

/** Finds the members that some ids name, although either side may have lost its leading zeros. */
final class Selection {
  private Selection() {}

  /** Returns their ids as the list spells them. Fails unless each id names one member. */
  static Set<String> in(MemberList list, List<String> ids) throws IOException {
    Map<String, List<String>> alike = new HashMap<>();
    ids.forEach(id -> alike.put(MemberIds.likeness(id), new ArrayList<>(1)));
    list.forEach(
        "Finding the members",
        Progress.NONE,
        member -> {
          List<String> found = alike.get(MemberIds.likeness(member.id()));
          if (found != null) {
            found.add(member.id());
          }
        });
    Set<String> chosen = new HashSet<>();
    Problems problems = new Problems();
    for (String id : ids) {
      List<String> found = alike.getOrDefault(MemberIds.likeness(id), List.of());
      if (found.contains(id) || found.size() == 1) {
        chosen.add(found.contains(id) ? id : found.getFirst());
      } else {
        problems.add(
            found.isEmpty()
                ? "%s is not in %s.".formatted(DisplayText.quoted(id), list.file())
                : "%s could be any of %s."
                    .formatted(DisplayText.quoted(id), DisplayText.quoted(found)));
      }
    }
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          String.join("\n", problems.lines()) + "\nNothing was sent or written.");
    }
    return chosen;
  }
}
