package org.quorate.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.tlog.TreeHead;

/**
 * The audit's own statement of the log's rule, up to the close. It does not use the nodes' {@code
 * LogRule}, so that a mistake there is found here. A breach is an IllegalArgumentException.
 */
final class VotingPeriod {
  private final Definition definition;
  private final Parameters parameters;
  private final BitSet active = new BitSet();
  private final BitSet activatedSpares = new BitSet();
  private final BitSet voted = new BitSet();
  private final Map<Integer, Integer> replacedBy = new HashMap<>();
  private final List<Long> amendmentsAndExtensions = new ArrayList<>();
  private Amendment.Counts counts = Amendment.Counts.NONE;
  private Instant deadline;
  private @Nullable Close close;

  VotingPeriod(Definition definition) {
    this.definition = definition;
    parameters = definition.parameters();
    active.set(0, definition.members());
    deadline = definition.closes();
  }

  void ballot(int member) {
    require(close == null, "a ballot after the close entry");
    if (voted.get(member)) {
      throw new IllegalArgumentException("a second ballot of member " + member);
    }
    require(active.get(member), "a ballot of a credential that is revoked or inactive");
    voted.set(member);
  }

  void amendment(long position, Amendment amendment) {
    require(close == null, "an amendment after the close entry");
    int revoke = amendment.revoke();
    int activate = amendment.activate();
    if (revoke != Amendment.NONE) {
      require(
          active.get(revoke) && !voted.get(revoke),
          "an amendment revokes a credential that has voted, or is not active");
      active.clear(revoke);
    }
    if (activate != Amendment.NONE) {
      int spare = activate - definition.members();
      require(
          spare >= 0 && spare < definition.spares() && !activatedSpares.get(spare),
          "an amendment activates a credential that is not an inactive spare");
      activatedSpares.set(spare);
      active.set(activate);
    }
    if (revoke != Amendment.NONE && activate != Amendment.NONE && !amendment.cancels()) {
      replacedBy.put(revoke, activate);
    }
    counts = counts.plus(new LogEvent.Amended(revoke, activate));
    amendmentsAndExtensions.add(position);
  }

  void extension(long position, Extension extension) {
    require(close == null, "an extension after the close entry");
    require(extension.deadline().isAfter(deadline), "an extension that is not to a later time");
    deadline = extension.deadline();
    amendmentsAndExtensions.add(position);
  }

  void close(long position, Close entry, CertifiedLog log) throws IOException {
    require(close == null, "a second close entry");
    for (TreeHead head : entry.heads()) {
      require(
          head.size() <= position && log.root(head.size()).equals(head.root()),
          "the close entry names a head that this log does not extend");
    }
    if (entry instanceof Close.Scheduled scheduled) {
      require(scheduled.deadline().equals(deadline), "the close entry names another deadline");
    }
    if (entry instanceof Close.Ordered order) {
      long size = order.head().size();
      long ballots = size - 1 - amendmentsAndExtensions.stream().filter(at -> at < size).count();
      require(
          ballots >= definition.minimumTurnout(),
          "the officer's order names a head with less than the minimum turnout");
    }
    close = entry;
  }

  /** Empty if the definition lists no sections. */
  List<SectionTurnout> sections() {
    return definition.terms().get(Term.SECTIONS).isEmpty()
        ? List.of()
        : SectionTurnout.all(parameters, active, voted);
  }

  /** The number of ballots in each band that has any. */
  Map<Integer, Long> byBand() {
    return voted.stream().boxed().collect(groupingBy(parameters::band, counting()));
  }

  /** Null unless members may vote on paper. */
  @Nullable PaperAudit paper(PublicFiles roll) {
    return definition.paperVoting().isEmpty()
        ? null
        : new PaperAudit(roll, active, voted, replacedBy, null, null);
  }

  Proceedings proceedings() {
    return Proceedings.of(deadline, counts, close);
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
