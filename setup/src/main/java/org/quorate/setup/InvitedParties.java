package org.quorate.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.quorate.base.Json;
import org.quorate.base.PendingFile;
import org.quorate.election.Card;
import org.quorate.election.DisplayText;
import org.quorate.election.SafeText;
import org.quorate.group.Entropy;
import org.quorate.setup.electionfile.ElectionFile;

/** The coordinator's durable list of who is invited, and of what each has done. */
final class InvitedParties {
  private static final int VERSION = 1;

  /**
   * One party.
   *
   * @param number counts from 1 within its role
   * @param card the text of its card, or empty until it joins
   * @param done the hash of the last definition whose finished election it has
   */
  record Seat(
      String role,
      int number,
      String name,
      String address,
      String token,
      String card,
      String done) {
    static Seat open(String role, int number, String name, String address) {
      return new Seat(
          role, number, name, address, HexFormat.of().formatHex(Entropy.bytes(16)), "", "");
    }

    Seat withCard(Card given) {
      return new Seat(role, number, name, address, token, new String(given.encode(), UTF_8), done);
    }

    Seat withDone(String hash) {
      return new Seat(role, number, name, address, token, card, hash);
    }

    Optional<Card> joinedWith() {
      return card.isEmpty() ? Optional.empty() : Optional.of(Card.decode(card.getBytes(UTF_8)));
    }

    String who() {
      if (role.equals(Invitation.OFFICER) && number == ElectionFile.PAPER_OFFICER) {
        return "paper officer";
      }
      return name.isEmpty() ? role : role + " " + SafeText.spelled(name);
    }
  }

  /** The file's content. {@code definition} is the hash of the current one, or empty. */
  record Saved(int version, List<Seat> seats, String definition) {}

  private final Path file;
  private Saved saved;

  /**
   * Gives each wanted seat the invitation and card that it had, found by its name or else by its
   * address, so that correcting either keeps them.
   *
   * @param reset the seats, as {@link Seat#who} gives them, that start afresh
   */
  InvitedParties(Path file, List<Seat> wanted, List<String> reset) throws IOException {
    this.file = file;
    saved =
        Files.exists(file)
            ? Json.read(Files.readAllBytes(file), Saved.class)
            : new Saved(VERSION, List.of(), "");
    if (saved.version != VERSION) {
      throw new IllegalArgumentException(file + " is of a later release of Quorate.");
    }
    List<String> names = wanted.stream().map(Seat::who).toList();
    if (names.stream().distinct().count() < names.size()) {
      throw new IllegalArgumentException(
          "two parties of one role have the same name. Give each its own.");
    }
    if (!names.containsAll(reset)) {
      throw new IllegalArgumentException("--reset takes one of " + DisplayText.quoted(names) + ".");
    }
    List<Seat> seats = new ArrayList<>();
    for (Seat seat : wanted) {
      Optional<Seat> old =
          find(s -> s.who().equals(seat.who()))
              .or(
                  () ->
                      find(
                          s ->
                              s.role.equals(seat.role)
                                  && s.address.equals(seat.address)
                                  && !names.contains(s.who())))
              .filter(_ -> !reset.contains(seat.who()));
      seats.add(
          old.map(
                  s ->
                      new Seat(
                          seat.role,
                          seat.number,
                          seat.name,
                          seat.address,
                          s.token,
                          seat.card.isEmpty() ? s.card : seat.card,
                          s.done))
              .orElse(seat));
    }
    saved = new Saved(VERSION, List.copyOf(seats), reset.isEmpty() ? saved.definition : "");
  }

  List<Seat> all() {
    return saved.seats;
  }

  Optional<Seat> find(Predicate<Seat> test) {
    return saved.seats.stream().filter(test).findFirst();
  }

  Optional<Seat> withToken(String token) {
    return find(seat -> MessageDigest.isEqual(seat.token.getBytes(UTF_8), token.getBytes(UTF_8)));
  }

  String definition() {
    return saved.definition;
  }

  void update(Seat changed) throws IOException {
    save(
        new Saved(
            VERSION,
            saved.seats.stream().map(s -> s.token.equals(changed.token) ? changed : s).toList(),
            saved.definition));
  }

  void setDefinition(String hash) throws IOException {
    save(new Saved(VERSION, saved.seats, hash));
  }

  private void save(Saved next) throws IOException {
    PendingFile.replaceSecret(file, Json.MAPPER.writeValueAsBytes(next));
    saved = next;
  }
}
