package org.quorate.client.casting;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.casting.ReplyQueue.Letter;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Blame;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.UnwrapKey;
import org.quorate.protocol.Voter;
import org.quorate.protocol.VoterSession;

/**
 * One try at filling a session's slots: with what the sealer delivered, and then by asking the rest
 * directly. She goes without an authority only if it lied to her, if it failed her at every server,
 * or if so many others report it silent that one of them is honest.
 */
final class MaskTry {
  /** How long she sleeps at first, if fewer replies come than she expects. */
  private static final long FIRST_LOOK_NANOS = 20_000_000;

  /** A direct request to one authority, which goes to one server after another. */
  private static final class Asked {
    final Request request;
    final Deque<Endpoint> untried;
    final List<Endpoint> tried = new ArrayList<>();
    int unanswered;
    long lastSent;

    Asked(Request request, List<Endpoint> servers) {
      this.request = request;
      this.untried = new ArrayDeque<>(servers);
    }
  }

  private final ClientParts parts;
  private final Parameters parameters;
  private final MemberState member;
  private final VoterSession session;
  private final @Nullable UnwrapKey key;

  /** The notes of this try, which alone may report silence. */
  private final Map<Integer, MaskNote> notes = new TreeMap<>();

  private final Map<Integer, byte[]> unchecked = new TreeMap<>();
  private final Set<Integer> failed = new TreeSet<>();
  private final Map<Integer, Asked> asked = new HashMap<>();
  private final List<CompletableFuture<Response>> sent = new ArrayList<>();
  private final ReplyQueue<Response> mail = new ReplyQueue<>();

  /** {@code key} unwraps the sealer's delivery. At home the direct replies are wrapped too. */
  MaskTry(ClientParts parts, MemberState member, VoterSession session, @Nullable UnwrapKey key) {
    this.parts = parts;
    this.parameters = parts.manifest().parameters();
    this.member = member;
    this.session = session;
    this.key = key;
  }

  /** Takes what the sealer delivered, and no more. */
  void takeOnly(Delivery delivery) throws InterruptedException {
    read(delivery.notes(), key);
    check();
  }

  /** Fills all the slots that she can. False if too few are fresh. */
  boolean fill(Delivery delivery, long hello) throws InterruptedException {
    long start = System.nanoTime();
    read(delivery.notes(), key);
    failed.addAll(member.suspicions.justSilent());
    try {
      // A caught lie voids the liar's reports, so she may have more to ask.
      do {
        askDirectly(hello, start);
        check();
      } while (!needed().isEmpty());
    } finally {
      sent.forEach(request -> request.cancel(false));
    }
    List<Integer> missing = session.missing();
    List<Integer> doubtful = new ArrayList<>(missing);
    for (int j = 1; j <= parameters.authorities(); j++) {
      if (isReported(j)) {
        parts.servers().reportedSilent(j);
        doubtful.add(j);
      }
    }
    member.suspicions.wentWithout(doubtful);
    return missing.size() <= parameters.maxStandby();
  }

  /** Whether so many notes of this try name an authority that an honest one is among them. */
  boolean isReported(int authority) {
    int reports = 0;
    for (Map.Entry<Integer, MaskNote> note : notes.entrySet()) {
      if (note.getValue().silent().contains(authority)
          && !member.suspicions.liedInMask(note.getKey())) {
        reports++;
      }
    }
    return reports >= parameters.threshold() && member.suspicions.isFirstRound();
  }

  /** The authorities that she must hear from herself. */
  private Set<Integer> needed() {
    List<Integer> empty = session.missing();
    empty.removeAll(unchecked.keySet());
    Set<Integer> needed = new TreeSet<>(empty);
    needed.removeIf(j -> failed.contains(j) || member.suspicions.liedInMask(j));
    int lost = empty.size() - needed.size();
    if (lost > parameters.maxStandby()) {
      return Set.of();
    }
    List<Integer> reported = needed.stream().filter(this::isReported).toList();
    if (lost + reported.size() <= parameters.maxStandby()) {
      needed.removeAll(reported);
    }
    return needed;
  }

  /** The clock on the last masks starts only when she has enough, so slowness all round is fine. */
  private void askDirectly(long hello, long start) throws InterruptedException {
    int patience = member.suspicions.patience();
    long silence =
        Math.max(SessionTiming.forServer(hello) * patience, parts.servers().pace().silence());
    long began = System.nanoTime();
    long deadline = began + SessionTiming.REQUEST * patience;
    boolean enough = false;
    while (true) {
      if (!enough && hasEnough()) {
        enough = true;
        long now = System.nanoTime();
        member.place.leaveWithMasks(now - start);
        // A new connection takes her about as long as the first one did.
        deadline = now + SessionTiming.forLastMasks(Math.max(hello, now - began), patience);
      }
      Set<Integer> needed = needed();
      if (needed.isEmpty()) {
        return;
      }
      askNew(needed);
      long wake = Math.min(deadline - began, askNextServers(needed, silence) - began) + began;
      Letter<Response> letter = mail.next(wake);
      if (letter != null) {
        takeAll(letter);
      } else if (System.nanoTime() - deadline >= 0) {
        needed.forEach(this::giveUp);
      }
    }
  }

  private boolean hasEnough() {
    List<Integer> empty = session.missing();
    empty.removeAll(unchecked.keySet());
    return empty.size() <= parameters.maxStandby();
  }

  private void askNew(Set<Integer> needed) throws InterruptedException {
    Map<Integer, MaskOrder> orders = new TreeMap<>();
    UnwrapKey to = directKey();
    for (int j : needed) {
      if (!asked.containsKey(j)) {
        orders.put(j, new MaskOrder(List.of(j), to == null ? null : to.wrapKey()));
      }
    }
    if (orders.isEmpty()) {
      return;
    }
    parts.counters().add(Event.DIRECT_MASKS, orders.size());
    String path = member.intent.isCast() ? "/mask" : "/ahead/mask";
    long turn = (long) member.index() + member.suspicions.round();
    parts
        .curve()
        .requestMasks
        .run(session, orders)
        .value()
        .forEach(
            (j, request) -> {
              Asked one = new Asked(Request.post(path, request), parts.servers().inOrder(j, turn));
              asked.put(j, one);
              sendNext(j, one);
            });
    // She wakes once for all the replies that the sealer's note lets her expect.
    MaskNote sealers = notes.get(session.sealer());
    long silent =
        sealers == null ? 0 : sealers.silent().stream().filter(orders::containsKey).count();
    mail.await(orders.size() - (int) silent, System.nanoTime() + FIRST_LOOK_NANOS);
  }

  /** Tries another server of each authority that has been silent, and says when to look again. */
  private long askNextServers(Set<Integer> needed, long silence) {
    long now = System.nanoTime();
    long soonest = SessionTiming.REQUEST;
    for (int j : needed) {
      Asked one = asked.get(j);
      if (one != null && !one.untried.isEmpty()) {
        if (now - one.lastSent >= silence && mail.unread() == 0) {
          parts.servers().keptWaiting(one.tried.getLast());
          sendNext(j, one);
        }
        soonest = Math.min(soonest, one.lastSent + silence - now);
      }
    }
    return now + soonest;
  }

  private void sendNext(int authority, Asked one) {
    one.tried.add(one.untried.remove());
    one.unanswered++;
    one.lastSent = System.nanoTime();
    long timeout = 2 * SessionTiming.REQUEST * member.suspicions.patience();
    sent.add(parts.servers().sendUntilServed(one.tried.getLast(), one.request, timeout));
    mail.expect(authority, sent.getLast());
  }

  /** Reads this reply and all that are waiting behind it. */
  private void takeAll(Letter<Response> first) throws InterruptedException {
    Map<Integer, byte[]> bodies = new TreeMap<>();
    List<Integer> senders = new ArrayList<>();
    for (var letter = first; letter != null; letter = mail.next(System.nanoTime())) {
      senders.add(letter.from());
      byte[] note = noteIn(letter);
      if (note != null) {
        bodies.put(letter.from(), note);
      }
    }
    read(bodies, directKey());
    for (int j : senders) {
      Asked one = asked.get(j);
      if (one == null || notes.containsKey(j)) {
        continue;
      }
      one.unanswered--;
      if (!one.untried.isEmpty()) {
        sendNext(j, one);
      } else if (one.unanswered == 0) {
        fail(j);
      }
    }
  }

  private byte @Nullable [] noteIn(Letter<Response> letter) {
    Response reply = letter.value();
    try {
      return reply == null || reply.status() != 200
          ? null
          : Delivery.decode(parameters, CastingRequest.Step.MASK, reply.body())
              .notes()
              .get(letter.from());
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private @Nullable UnwrapKey directKey() {
    return parts.setting().home() ? key : null;
  }

  private void giveUp(int authority) {
    Asked one = asked.get(authority);
    if (one != null) {
      one.tried.forEach(parts.servers()::keptWaiting);
    }
    fail(authority);
  }

  private void fail(int authority) {
    failed.add(authority);
    member.suspicions.maskFailed(authority);
  }

  /** Keeps the notes that open and decode. The others blame nobody. */
  private void read(Map<Integer, byte[]> delivered, @Nullable UnwrapKey with)
      throws InterruptedException {
    Map<Integer, byte[]> plain = new TreeMap<>();
    if (with != null && !delivered.isEmpty()) {
      plain.putAll(parts.curve().unwrap.run(session, new Voter.Wrapped(with, delivered)).value());
    } else {
      // An unwrapped note is only as good as the connection that it came on.
      plain.putAll(delivered);
      plain.keySet().removeIf(j -> j != session.sealer() && !asked.containsKey(j));
    }
    List<Integer> missing = session.missing();
    for (Map.Entry<Integer, byte[]> each : plain.entrySet()) {
      int j = each.getKey();
      try {
        MaskNote note = MaskNote.decode(parameters, each.getValue());
        notes.put(j, note);
        member.keepPass(j, note.pass());
        if (missing.contains(j) && !member.suspicions.liedInMask(j)) {
          unchecked.putIfAbsent(j, note.mask());
        }
      } catch (IllegalArgumentException malformed) {
        parts.counters().count(Event.BAD_NOTES);
      }
    }
  }

  private void check() throws InterruptedException {
    if (!unchecked.isEmpty()) {
      List<Blame> lies = parts.curve().takeMasks.run(session, Map.copyOf(unchecked)).value();
      unchecked.clear();
      parts.counters().add(Event.LIES_CAUGHT, lies.size());
      member.suspicions.caught(lies);
    }
  }
}
