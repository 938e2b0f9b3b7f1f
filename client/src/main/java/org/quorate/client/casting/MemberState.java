package org.quorate.client.casting;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MemberKey;

/** What one member's attempts have in common. Thread-safe. */
final class MemberState {
  final MemberKey key;
  final Intent intent;
  final Observer observer;
  final Suspicions suspicions;
  final Refusals queue;
  final FailoverDelay pacing;
  final SessionWindow.Pass place;

  private final Map<Integer, byte[]> passes = new ConcurrentHashMap<>();
  private final AtomicLong stamp = new AtomicLong();

  MemberState(ClientParts parts, MemberKey key, Intent intent, Observer observer) {
    this.key = key;
    this.intent = intent;
    this.observer = observer;
    var parameters = parts.manifest().parameters();
    suspicions = new Suspicions(parameters.authorities(), parameters.maxStandby());
    queue = new Refusals(parameters.threshold(), observer);
    pacing = new FailoverDelay(parameters.threshold() - 1);
    place = parts.servers().pass();
  }

  int index() {
    return key.member();
  }

  long nextStamp() {
    return stamp.updateAndGet(last -> Math.max(last + 1, System.currentTimeMillis()));
  }

  /** What lets her open a session at this authority after the closing time, if she has it. */
  byte[] pass(int authority) {
    return passes.getOrDefault(authority, MaskNote.NO_PASS);
  }

  void keepPass(int authority, byte[] pass) {
    if (!Arrays.equals(pass, MaskNote.NO_PASS)) {
      passes.put(authority, pass);
    }
  }
}
