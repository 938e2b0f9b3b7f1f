package org.quorate.election.standing;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.election.Card;
import org.quorate.election.NewThreshold;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Terms;
import org.quorate.tlog.Sha256;

/**
 * What an organiser asks organisations to host. Its hash is the vote's id.
 *
 * <p>The definition follows from this and the acceptances alone. Of the sketch it takes no party's
 * name, key or address, and no authority's own replica, so an organiser can choose none of those.
 */
public final class VoteRequest {
  /** A definition fits in a log entry, and 128 lines in as much again and a half. */
  public static final int MAX_BYTES = 192 << 10;

  private static final int VERSION = 1;

  private final Organiser organiser;
  private final List<Organisation> authorities;
  private final List<Organisation> replicas;
  private final Definition sketch;
  private final Instant erases;
  private final byte[] id;

  /**
   * @param sketch the definition with stand-ins for the nodes' keys. Its salt makes the id new
   * @param erases when the authorities are to erase the vote's secrets, if its result stands
   */
  public VoteRequest(
      Organiser organiser,
      List<Organisation> authorities,
      List<Organisation> replicas,
      Definition sketch,
      Instant erases) {
    this.organiser = organiser;
    this.authorities = List.copyOf(authorities);
    this.replicas = List.copyOf(replicas);
    this.sketch = sketch;
    this.erases = erases.truncatedTo(ChronoUnit.MILLIS);
    Require.that(
        sketch.authorities().size() == authorities.size()
            && sketch.replicas().size() == replicas.size(),
        "the request must name an organisation for each authority and each replica.");
    Require.that(sketch.version() == Definition.VERSION, "the request is for an older ballot.");
    Require.that(sketch.registrars() < 2, "a hosted vote cannot have two registrars yet.");
    Require.that(
        erases.isAfter(sketch.closes().plus(sketch.grace())),
        "the secrets cannot be erased before voting has ended.");
    NewThreshold.require(sketch);
    requireSeated(authorities, Organisation::isAuthority, "an authority");
    requireSeated(replicas, Organisation::isReplica, "a replica");
    requireApart(organisations());
    id = Sha256.of(encode());
  }

  private static void requireSeated(
      List<Organisation> seated, Predicate<Organisation> offers, String role) {
    for (Organisation one : seated) {
      Require.that(offers.test(one), one.name() + " does not offer to be " + role + ".");
      Require.that(Collections.frequency(seated, one) == 1, one.name() + " is " + role + " twice.");
    }
  }

  private static void requireApart(List<Organisation> all) {
    for (int i = 0; i < all.size(); i++) {
      for (Organisation other : all.subList(0, i)) {
        Require.that(
            !other.resembles(all.get(i)),
            "%s and %s share a name, an address or a key, so they may be one organisation."
                .formatted(other.name(), all.get(i).name()));
      }
    }
  }

  public static VoteRequest decode(byte[] bytes) {
    Require.that(bytes.length <= MAX_BYTES, "the request is too long.");
    VoteRequest request =
        ByteReader.whole(
            "request",
            bytes,
            in -> {
              in.version(VERSION);
              return new VoteRequest(
                  Organiser.parse(in.text()),
                  in.list(in.u8(), one -> Organisation.parse(one.text())),
                  in.list(in.u8(), one -> Organisation.parse(one.text())),
                  Definition.decode(in.countedBytes(MAX_BYTES)),
                  Instant.ofEpochMilli(in.u64()));
            });
    Require.that(Arrays.equals(request.encode(), bytes), "the request has stray text in a line.");
    return request;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().u8(VERSION).text(organiser.line());
    for (List<Organisation> role : List.of(authorities, replicas)) {
      out.u8(role.size());
      role.forEach(one -> out.text(one.line()));
    }
    return out.countedBytes(sketch.encode()).u64(erases.toEpochMilli()).bytes();
  }

  public byte[] id() {
    return id.clone();
  }

  public String idHex() {
    return HexFormat.of().formatHex(id);
  }

  public Organiser organiser() {
    return organiser;
  }

  public List<Organisation> authorities() {
    return authorities;
  }

  public List<Organisation> replicas() {
    return replicas;
  }

  /** Each once: the authorities, and then the other replicas. */
  public List<Organisation> organisations() {
    return Stream.concat(authorities.stream(), replicas.stream()).distinct().toList();
  }

  /** For its questions, times and sizes. Its parties mean nothing. */
  public Definition sketch() {
    return sketch;
  }

  public Instant erases() {
    return erases;
  }

  /** Checks the acceptances, which are in the order of {@link #organisations}. */
  public Definition define(List<Acceptance> acceptances) {
    List<Organisation> all = organisations();
    Require.that(acceptances.size() == all.size(), "every organisation must have accepted.");
    for (int i = 0; i < all.size(); i++) {
      acceptances.get(i).verify(this, all.get(i));
    }
    Function<Organisation, Acceptance> of = one -> acceptances.get(all.indexOf(one));
    Definition definition =
        seated(
            authorities.stream().map(one -> of.apply(one).authority().orElseThrow()).toList(),
            replicas.stream().map(one -> of.apply(one).replica().orElseThrow()).toList());
    List<Pin> pins = new ArrayList<>();
    definition.authorities().forEach(authority -> pins.add(Pin.of(authority.pin())));
    definition.replicas().forEach(replica -> pins.add(Pin.of(replica.pin())));
    Require.that(Set.copyOf(pins).size() == pins.size(), "two nodes have the same TLS key.");
    Manifest.requireRoomFor(definition);
    return definition;
  }

  /** What the definition will be but for the nodes' keys, to show to an operator. */
  public Definition preview() {
    return seated(
        sketch.authorities().stream().map(Card::of).toList(),
        sketch.replicas().stream().map(Card::of).toList());
  }

  @SuppressWarnings("NullAway") // It misses the @Nullable of officerKey in a compiled record.
  private Definition seated(List<Card> ofAuthorities, List<Card> ofReplicas) {
    List<Definition.Authority> counting = new ArrayList<>();
    for (Organisation one : authorities) {
      counting.add(
          ofAuthorities.get(counting.size()).asAuthority(one.name(), one.authorityIn(idHex())));
    }
    List<Definition.Replica> board = new ArrayList<>();
    for (Organisation one : replicas) {
      board.add(ofReplicas.get(board.size()).asReplica(one.name(), one.replicaIn(idHex())));
    }
    List<Integer> own = authorities.stream().map(one -> replicas.indexOf(one) + 1).toList();
    Terms terms = sketch.terms().without(Term.OWN_REPLICAS);
    return new Definition(
        sketch.title(),
        sketch.questions(),
        sketch.threshold(),
        sketch.answersPerLane(),
        sketch.members(),
        sketch.opens(),
        sketch.closes(),
        sketch.zoneName(),
        sketch.grace(),
        id(),
        sketch.officerKey(),
        counting,
        board,
        sketch.version(),
        own.stream().allMatch(replica -> replica == 0)
            ? terms
            : terms.with(Term.OWN_REPLICAS, own));
  }
}
