package org.quorate.mail;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.Member;

/** What a template can ask of a member's row, by the keys of the list's headings. */
final class Columns {
  private final Map<String, Integer> indexes = new HashMap<>();

  Columns(List<String> headings) {
    for (int column = 0; column < headings.size(); column++) {
      indexes.putIfAbsent(Headings.key(headings.get(column)), column);
    }
  }

  boolean has(String key) {
    return indexes.containsKey(key);
  }

  Set<String> keys() {
    Set<String> keys = new HashSet<>(indexes.keySet());
    keys.addAll(List.of("memberid", "name"));
    return keys;
  }

  /** Empty if there is no such column. */
  String value(Member member, String key) {
    return DisplayText.fromCell(
        switch (key) {
          case "memberid" -> member.id();
          case "name" -> member.name();
          default -> member.cell(indexes.getOrDefault(key, -1));
        });
  }
}
