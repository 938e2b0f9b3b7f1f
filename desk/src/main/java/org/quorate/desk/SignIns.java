package org.quorate.desk;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.group.Entropy;

/**
 * Who is signed in. A restart signs everyone out, and a new password or her removal signs one out.
 */
final class SignIns {
  private static final Duration IDLE = Duration.ofMinutes(30);
  static final Duration LONGEST = Duration.ofHours(12);
  private static final int TRIES = 10;

  private record Entry(Staff staff, Instant began, Instant used) {
    boolean hasEnded(Instant now) {
      return now.isAfter(used.plus(IDLE)) || now.isAfter(began.plus(LONGEST));
    }
  }

  private final StaffStore book;
  private final InstantSource clock;
  private final Attempts attempts;
  private final Map<String, Entry> byCookie = new ConcurrentHashMap<>();

  SignIns(StaffStore book, InstantSource clock) {
    this.book = book;
    this.clock = clock;
    attempts = new Attempts(TRIES, clock);
  }

  /** Returns her cookie, or nothing if the name or the password is wrong, or was too often. */
  Optional<String> signIn(String name, String password, InetAddress from) throws IOException {
    if (!attempts.allow(from, Staff.plain(name))) {
      return Optional.empty();
    }
    String hash = Staff.hash(password);
    Staff staff = book.find(name).orElse(null);
    if (staff == null || !FormSeal.same(hash, staff.passwordHash())) {
      // An unknown name may be a password in the wrong field.
      book.note(
          staff == null ? "?" : staff.name(), StaffStore.Act.SIGN_IN, StaffStore.Ending.FAILED);
      return Optional.empty();
    }
    attempts.forget(from, staff.name());
    book.note(staff.name(), StaffStore.Act.SIGN_IN, StaffStore.Ending.DONE);
    Instant now = clock.instant();
    byCookie.values().removeIf(entry -> entry.hasEnded(now));
    String cookie = HexFormat.of().formatHex(Entropy.bytes(32));
    byCookie.put(cookie, new Entry(staff, now, now));
    return Optional.of(cookie);
  }

  Optional<Staff> find(String cookie) throws IOException {
    Instant now = clock.instant();
    Entry entry =
        byCookie.computeIfPresent(
            cookie, (_, old) -> old.hasEnded(now) ? null : new Entry(old.staff, old.began, now));
    return entry == null
        ? Optional.empty()
        : book.find(entry.staff.name()).filter(entry.staff::equals);
  }

  void signOut(Staff staff, String cookie) throws IOException {
    byCookie.remove(cookie);
    book.note(staff.name(), StaffStore.Act.SIGN_OUT, StaffStore.Ending.DONE);
  }
}
