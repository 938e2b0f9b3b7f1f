package org.quorate.mail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberIds;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.Problems;

/** Finds the members that some ids name, although either side may have lost its leading zeros. */
final class Selection {
  private Selection() {}

  /** The member of the list for each id. Fails unless each names one. */
  static Map<String, Member> in(MemberList list, List<String> ids) throws IOException {
    Map<String, List<Member>> alike = new HashMap<>();
    ids.forEach(id -> alike.put(MemberIds.likeness(id), new ArrayList<>(1)));
    list.forEach(
        "Finding the members",
        Progress.NONE,
        member -> {
          List<Member> found = alike.get(MemberIds.likeness(member.id()));
          if (found != null) {
            found.add(member);
          }
        });
    Map<String, Member> chosen = new HashMap<>();
    Problems problems = new Problems();
    for (String id : ids) {
      List<Member> members = alike.getOrDefault(MemberIds.likeness(id), List.of());
      List<String> found = members.stream().map(Member::id).toList();
      int exact = found.indexOf(found.contains(id) ? id : DisplayText.cell(id));
      if (exact >= 0 || found.size() == 1) {
        chosen.put(id, members.get(Math.max(0, exact)));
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
