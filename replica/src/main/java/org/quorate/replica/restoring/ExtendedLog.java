package org.quorate.replica.restoring;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.boardclient.reading.Tail;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.replica.sequencer.Item;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/**
 * A certified log, followed by entries that nobody has signed for. Each is verified in full, and
 * must fit the log's rule. So a liar can add only valid entries that were never ordered.
 */
final class ExtendedLog {
  private final TailRules rules;

  private final Frontier tree;
  private final List<byte[]> tail = new ArrayList<>();

  /** The root after each entry of the tail. */
  private final List<Hash> roots = new ArrayList<>();

  private @Nullable LogRule loaded;
  private long bytes;

  ExtendedLog(TailRules rules) throws IOException {
    this.rules = rules;
    tree = rules.frontier();
  }

  Optional<CertifiedLog> certified() {
    return rules.log();
  }

  List<byte[]> tail() {
    return tail;
  }

  long size() {
    return tree.size();
  }

  TreeHead head() {
    return tree.head();
  }

  Frontier frontier() {
    return tree.copy();
  }

  /** Which credentials it has used, revoked and activated. It reads the whole log. */
  CredentialStates states() throws IOException {
    LogRule now = rule();
    boolean closed = now.fit(new LogEvent.Closed()).never();
    return new CredentialStates(closed, now.voted(), now.revoked(), now.activated());
  }

  Instant deadline() throws IOException {
    return rule().deadline();
  }

  private LogRule rule() throws IOException {
    if (loaded == null) {
      loaded = rules.rule();
    }
    return loaded;
  }

  /** Whether the board would take this entry next. */
  LogRule.Fit fit(byte[] entry) throws IOException {
    return rule().fitNew(LogEvent.of(entry));
  }

  /** Tells whether this log is that head's, or extends it. */
  boolean holds(TreeHead head) throws IOException {
    long past = head.size() - rules.size();
    return head.size() <= size()
        && head.root().equals(past > 0 ? roots.get((int) past - 1) : rules.root(head.size()));
  }

  /**
   * Appends entries, up to the first that is invalid: for that it throws IllegalArgumentException.
   */
  void append(List<byte[]> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    var asBallots = BallotScheme.of(rules.manifest()).verifier(rules.files()).verify(entries);
    LogRule rule = rule();
    for (int i = 0; i < entries.size(); i++) {
      byte[] entry = entries.get(i);
      try {
        LogEvent event = LogEvent.of(entry);
        switch (Item.of(entry).kind()) {
          case BALLOT -> Require.that(asBallots.get(i).ok(), "the ballot does not verify");
          case AMENDMENT -> Amendment.decode(rules.manifest(), rules.files(), entry);
          case EXTENSION -> Extension.decode(rules.manifest(), entry);
          case OPENING -> TallyScheme.of(rules.manifest()).opening(entry);
          case CLOSE -> check(Close.decode(rules.manifest(), entry), rule.deadline());
        }
        LogRule.Fit fit = rule.fitNew(event);
        Require.that(fit.now(), fit.cause());
        Require.that(bytes + entry.length <= Tail.MAX_BYTES, "a tail has at most 32 MiB");
        rule.append(event);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("entry " + size() + " is refused: " + e.getMessage(), e);
      }
      bytes += entry.length;
      tail.add(entry);
      tree.append(Merkle.leaf(entry));
      roots.add(tree.root());
    }
  }

  private void check(Close close, Instant deadline) throws IOException {
    for (TreeHead head : close.heads()) {
      Require.that(holds(head), "the close names a head of another log");
    }
    Instant graceEnds = deadline.plus(rules.manifest().definition().grace());
    Require.that(
        close.byOfficer() || !Instant.now().isBefore(graceEnds),
        "by this machine's clock, the deadline has not passed");
  }
}
