package org.quorate.protocol.entries;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.DefinitionRules;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * One organisation's word on where its processes are: every change since the definition, in order,
 * under its own signature. It names no key, so it can change nothing about whom anyone trusts.
 */
public final class Notice {
  /** The least body that every public port takes. */
  public static final int MAX_BYTES = 4096;

  /** An authority or a replica, by its number from 1. */
  public record Party(boolean isAuthority, int number) {
    @Override
    public String toString() {
      return (isAuthority ? "authority " : "replica ") + number;
    }
  }

  /** An organisation, and its means to sign a notice of some changes. */
  public record Author(Party party, Function<List<Change>, Notice> signer) {
    public static Author ofAuthority(Manifest manifest, int number, AuthoritySigner key) {
      return new Author(new Party(true, number), changes -> sign(manifest, number, changes, key));
    }

    public static Author ofReplica(Manifest manifest, int number, SigningKey key) {
      Party party = new Party(false, number);
      return new Author(party, changes -> sign(manifest, party, changes, key));
    }
  }

  public sealed interface Change {
    /** Those that it names. */
    default List<String> addresses() {
      return switch (this) {
        case AddServer add -> List.of(add.address());
        case AddWorker add -> List.of(add.address(), add.peerAddress());
        case Move move -> List.of(move.from(), move.to());
        case RemoveServer remove -> List.of(remove.address());
      };
    }
  }

  public record AddServer(String address) implements Change {}

  public record AddWorker(String address, String peerAddress) implements Change {}

  /** Whatever listens at one address now does so at another. */
  public record Move(String from, String to) implements Change {}

  /** The added server that is at this address now leaves the list. Its number is not used again. */
  public record RemoveServer(String address) implements Change {}

  private static final int ADD_SERVER = 1;
  private static final int ADD_WORKER = 2;
  private static final int MOVE = 3;
  private static final int REMOVE_SERVER = 4;

  private final Definition definition;
  private final Party party;
  private final List<Change> changes;
  private final byte[] bytes;

  /** Each of the party's addresses as it was first given, to where it is now. */
  private final Map<String, String> places = new HashMap<>();

  /** The first address of each added server that is still listed, by its number from 1. */
  private final SortedMap<Integer, String> addedServers = new TreeMap<>();

  /** The servers or workers that it has ever had. */
  private int processes;

  private Notice(Definition definition, Party party, List<Change> changes, byte[] bytes) {
    this.definition = definition;
    this.party = party;
    this.changes = List.copyOf(changes);
    this.bytes = bytes;
    if (bytes.length > MAX_BYTES) {
      throw new Malformed("an organisation's changes may take " + MAX_BYTES + " bytes in all");
    }
    processes = list(definition);
    changes.forEach(this::apply);
    Parameters.within(processes, 1, DefinitionRules.MAX_PROCESSES, "the processes of " + party);
  }

  private int list(Definition definition) {
    Consumer<String> place = address -> places.put(address, address);
    if (party.isAuthority()) {
      Definition.Authority own = definition.authority(party.number());
      own.servers().forEach(place);
      place.accept(own.counter());
      return own.servers().size();
    }
    Definition.Replica own = definition.replica(party.number());
    own.workers().forEach(worker -> List.of(worker.address(), worker.peerAddress()).forEach(place));
    place.accept(own.sequencer());
    return own.workers().size();
  }

  private void apply(Change change) {
    if (!(change instanceof Move) && change instanceof AddWorker == party.isAuthority()) {
      throw new Malformed("an authority adds servers, and a replica workers");
    }
    switch (change) {
      case AddServer(String address) -> {
        put(null, address);
        addedServers.put(++processes, address);
      }
      case AddWorker(String address, String peerAddress) -> {
        put(null, address);
        put(null, peerAddress);
        processes++;
      }
      case Move(String from, String to) -> put(firstAddress(from), to);
      case RemoveServer(String address) -> {
        String first = firstAddress(address);
        if (!addedServers.values().remove(first)) {
          throw new Malformed(
              address + " is the definition's. Only a server that a notice added can be removed");
        }
        places.remove(first);
      }
    }
  }

  private String firstAddress(String now) {
    return places.keySet().stream()
        .filter(first -> now.equals(places.get(first)))
        .findFirst()
        .orElseThrow(() -> new Malformed(party + " has nothing at " + now));
  }

  private void put(@Nullable String first, String address) {
    DefinitionRules.address(address, party.toString());
    if (places.containsValue(address) || (first == null && places.containsKey(address))) {
      throw new Malformed(party + " has used the address " + address + " already");
    }
    places.put(first == null ? address : first, address);
  }

  public static Notice sign(
      Manifest manifest, int authority, List<Change> changes, AuthoritySigner signer) {
    return signed(
        manifest, new Party(true, authority), changes, text -> signer.sign(Label.NOTICE, text));
  }

  /** Throws IllegalArgumentException if a change is not possible after those before it. */
  public static Notice sign(Manifest manifest, Party party, List<Change> changes, SigningKey key) {
    return signed(manifest, party, changes, text -> key.sign(Label.NOTICE.text(), text));
  }

  private static Notice signed(
      Manifest manifest, Party party, List<Change> changes, UnaryOperator<byte[]> sign) {
    ByteWriter out =
        Format.NOTICE
            .writer()
            .u8(party.isAuthority() ? 1 : 0)
            .u8(party.number())
            .u16(changes.size());
    for (Change change : changes) {
      switch (change) {
        case AddServer(String address) -> out.u8(ADD_SERVER).text(address);
        case AddWorker(String address, String peer) -> out.u8(ADD_WORKER).text(address).text(peer);
        case Move(String from, String to) -> out.u8(MOVE).text(from).text(to);
        case RemoveServer(String address) -> out.u8(REMOVE_SERVER).text(address);
      }
    }
    byte[] signature = sign.apply(manifest.statement(out.bytes()));
    return decode(manifest, out.raw(signature).bytes());
  }

  /** Checks everything, the signature too, or throws IllegalArgumentException. */
  public static Notice decode(Manifest manifest, byte[] bytes) {
    return Format.NOTICE.read(bytes, in -> read(manifest, in, bytes.clone()));
  }

  private static Notice read(Manifest manifest, ByteReader in, byte[] bytes) {
    Definition definition = manifest.definition();
    Party party = new Party(in.flag(), in.u8());
    int parties =
        party.isAuthority() ? definition.authorities().size() : definition.replicas().size();
    Parameters.within(party.number(), 1, parties, "a notice's signer");
    List<Change> changes = new ArrayList<>();
    for (int left = in.u16(); left > 0; left--) {
      changes.add(
          switch (in.u8()) {
            case ADD_SERVER -> new AddServer(in.text());
            case ADD_WORKER -> new AddWorker(in.text(), in.text());
            case MOVE -> new Move(in.text(), in.text());
            case REMOVE_SERVER -> new RemoveServer(in.text());
            default -> throw in.malformed("it has a change of an unknown kind");
          });
    }
    byte[] signature = FieldCodec.signature(in);
    VerifyingKey key =
        party.isAuthority()
            ? manifest.signingKey(party.number())
            : VerifyingKey.decode(definition.replica(party.number()).signingKey());
    if (!key.verifies(
        Label.NOTICE.text(),
        manifest.statement(bytes, bytes.length - Sizes.SIGNATURE),
        signature)) {
      throw in.malformed("it is not signed by " + party + " of this election");
    }
    return new Notice(definition, party, changes, bytes);
  }

  public Party party() {
    return party;
  }

  public List<Change> changes() {
    return changes;
  }

  /** The added servers that have not been removed: each one's number, and its first address. */
  public SortedMap<Integer, String> addedServers() {
    return Collections.unmodifiableSortedMap(addedServers);
  }

  /** Where the address that was first given as this one is now. */
  public String place(String first) {
    return places.getOrDefault(first, first);
  }

  /**
   * Whether it comes after another notice of its organisation. Any two are in order, so all nodes
   * come to hold the same. More workers go first, so that no list of workers gets shorter.
   */
  public boolean replaces(Notice other) {
    return Comparator.<Notice>comparingLong(
                one -> one.changes.stream().filter(AddWorker.class::isInstance).count())
            .thenComparingInt(one -> one.changes.size())
            .thenComparing(one -> one.bytes, Arrays::compareUnsigned)
            .compare(this, other)
        > 0;
  }

  /**
   * Its changes, and then each of the other's that goes on from them. Once the two have done
   * different things with an address, they always will have. So a change that is left out now is
   * left out of every later notice too.
   */
  public List<Change> changesWith(Notice other) {
    List<Change> all = new ArrayList<>(changes);
    Set<String> disputed = new HashSet<>();
    for (int i = 0; i < other.changes.size(); i++) {
      Change change = other.changes.get(i);
      List<Change> theirs = other.changes.subList(0, i + 1);
      if (!Collections.disjoint(disputed, change.addresses())) {
        disputed.addAll(change.addresses());
      } else if (!isWithin(all, theirs)) {
        all.add(change);
        if (!isWithin(all, theirs) || !isPossible(all)) {
          all.removeLast();
          disputed.addAll(change.addresses());
        }
      }
    }
    return all;
  }

  /** Whether ours begin as theirs do, for each address that their last change names. */
  private static boolean isWithin(List<Change> ours, List<Change> theirs) {
    return theirs.getLast().addresses().stream()
        .allMatch(
            address ->
                Collections.indexOfSubList(naming(ours, address), naming(theirs, address)) == 0);
  }

  private static List<Change> naming(List<Change> changes, String address) {
    return changes.stream().filter(change -> change.addresses().contains(address)).toList();
  }

  private boolean isPossible(List<Change> all) {
    try {
      var _ = new Notice(definition, party, all, new byte[0]);
      return true;
    } catch (IllegalArgumentException impossible) {
      return false;
    }
  }

  public byte[] encode() {
    return bytes.clone();
  }
}
