package org.quorate.protocol.entries;

import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;

/** The latest {@link Stance} of each authority on each deadline. Thread-safe. */
public final class Stances {
  /** Thirty-two deadlines of as many authorities. */
  private static final int MAX_LISTED = 1024;

  private record Subject(int authority, Instant deadline) {}

  private final Map<Subject, Stance> latest = new LinkedHashMap<>();

  public synchronized void addAll(List<Stance> more) {
    more.forEach(
        one -> latest.merge(new Subject(one.authority(), one.deadline()), one, Stance::orLater));
  }

  public synchronized void removeIf(Predicate<Stance> unwanted) {
    latest.values().removeIf(unwanted);
  }

  public synchronized Optional<Stance> of(int authority, Instant deadline) {
    return Optional.ofNullable(latest.get(new Subject(authority, deadline)));
  }

  /** That one, or a later one that is held. */
  public Stance orLater(Stance one) {
    return of(one.authority(), one.deadline()).map(one::orLater).orElse(one);
  }

  public boolean isWaived(int authority, Instant deadline) {
    return of(authority, deadline).filter(Stance::waives).isPresent();
  }

  public synchronized List<Stance> all() {
    return List.copyOf(latest.values());
  }

  /**
   * Signs and adds a stored stance that follows the one held. A waiver takes that one's date and no
   * clock's, so it cancels no signing that its author has not seen. Any other is dated {@code
   * earliest} or later.
   */
  public synchronized Stance follow(
      Manifest manifest,
      int authority,
      AuthoritySigner signer,
      Instant deadline,
      boolean waives,
      Instant earliest) {
    Instant last = of(authority, deadline).map(Stance::signedAt).orElse(Instant.EPOCH);
    Instant date = waives ? last : Collections.max(List.of(earliest, last.plusMillis(1)));
    Stance next =
        Stance.sign(Label.STORED_STANCE, manifest, authority, signer, deadline, date, waives);
    addAll(List.of(next));
    return next;
  }

  /** A list that is too long loses its start. */
  public static byte[] encode(List<Stance> all) {
    return new ByteWriter()
        .countedList(
            all.subList(Math.max(0, all.size() - MAX_LISTED), all.size()),
            (one, to) -> to.countedBytes(one.encode()))
        .bytes();
  }

  /**
   * Throws IllegalArgumentException unless each is an authority's stored stance, for this election.
   */
  public static List<Stance> decode(Manifest manifest, byte[] bytes) {
    return ByteReader.whole(
        "stances",
        bytes,
        in ->
            in.countedList(
                MAX_LISTED,
                each ->
                    Stance.decode(Label.STORED_STANCE, manifest, each.countedBytes(bytes.length))));
  }
}
