package org.quorate.memberlist;

import java.util.ArrayList;
import java.util.List;

/** The first few things found in a file, and a count of the rest. */
public final class Problems {
  /** One screen. A file with more has a single cause, as a rule. */
  static final int SHOWN = 20;

  private final List<String> first = new ArrayList<>();
  private long count;

  public void add(String problem) {
    if (count++ < SHOWN) {
      first.add(problem);
    }
  }

  void addUnnamed(long more) {
    count += more;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>(first);
    if (count > first.size()) {
      lines.add("and " + (count - first.size()) + " more");
    }
    return lines;
  }
}
