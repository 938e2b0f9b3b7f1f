package org.quorate.lab.drill.workload;

import org.quorate.protocol.entries.Amendment;

/** Which members' visits meet an amendment, and which one. Members arrive in a random order. */
public final class Amending {
  private Amending() {}

  /** The members below this index are amended, and each has a spare of her own. */
  public static int spares(Workload workload) {
    return (int) Math.ceil(workload.amendShare() * workload.members());
  }

  /** Half are replacements, a quarter revocations, and with a quarter someone is added. */
  public static Amendment of(Workload workload, int member) {
    int spare = workload.members() + member;
    return switch (member % 4) {
      case 2 -> new Amendment(member, Amendment.NONE);
      case 3 -> new Amendment(Amendment.NONE, spare);
      default -> new Amendment(member, spare);
    };
  }
}
