package org.quorate.boardclient.addresses;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.entries.Notice.Party;
import org.quorate.tlog.Sha256;

/**
 * An election's processes, by its definition and the latest notices. Immutable. A process keeps the
 * address that it was first given as its name, and {@link #place} finds it. Lists of workers never
 * get shorter, and a list of servers can also lose one that was added.
 */
public final class AddressBook {
  private static final int TAG_BYTES = 16;
  private static final Comparator<Party> ORDER =
      Comparator.comparing(Party::isAuthority).thenComparingInt(Party::number);

  private final Definition definition;
  private final SortedMap<Party, Notice> notices;
  private final List<List<Endpoint>> servers = new ArrayList<>();
  private final List<List<Integer>> serverNumbers = new ArrayList<>();
  private final List<List<Definition.Worker>> workers = new ArrayList<>();
  private final List<List<Endpoint>> publicPorts = new ArrayList<>();
  private final List<List<Endpoint>> peerPorts = new ArrayList<>();
  private final Map<Endpoint, Endpoint> moved = new HashMap<>();
  private final @Nullable AddressBook listed;
  private final Notice.@Nullable Author author;
  private final byte[] encoded;
  private final String tag;

  /** With no notice. */
  public AddressBook(Definition definition) {
    this(definition, new TreeMap<>(ORDER), null, null);
  }

  /**
   * The same, for one who can sign an organisation's notices. Two of those may have been signed
   * apart, each with changes that the other lacks. This book then signs one that has both.
   */
  public AddressBook(Definition definition, Notice.Author author) {
    this(definition, new TreeMap<>(ORDER), new AddressBook(definition), author);
  }

  private AddressBook(
      Definition definition,
      SortedMap<Party, Notice> notices,
      @Nullable AddressBook listed,
      Notice.@Nullable Author author) {
    this.author = author;
    this.listed = listed;
    this.definition = definition;
    this.notices = notices;
    for (int j = 1; j <= definition.authorities().size(); j++) {
      Definition.Authority own = definition.authority(j);
      Party party = new Party(true, j);
      servers.add(endpoints(party, own.pin(), numberedServers(j).values().stream()));
      serverNumbers.add(List.copyOf(numberedServers(j).keySet()));
      endpoints(party, own.pin(), Stream.of(own.counter()));
    }
    for (int r = 1; r <= definition.replicas().size(); r++) {
      Definition.Replica own = definition.replica(r);
      Party party = new Party(false, r);
      List<Definition.Worker> all = new ArrayList<>(own.workers());
      added(party, Notice.AddWorker.class)
          .forEach(add -> all.add(new Definition.Worker(add.address(), add.peerAddress())));
      workers.add(List.copyOf(all));
      publicPorts.add(endpoints(party, own.pin(), all.stream().map(Definition.Worker::address)));
      peerPorts.add(endpoints(party, own.pin(), all.stream().map(Definition.Worker::peerAddress)));
      endpoints(party, own.pin(), Stream.of(own.sequencer()));
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (Notice notice : notices.values()) {
      byte[] bytes = notice.encode();
      out.writeBytes(ByteBuffer.allocate(2).putChar((char) bytes.length).array());
      out.writeBytes(bytes);
    }
    encoded = out.toByteArray();
    tag = tagOf(encoded);
  }

  private <T> Stream<T> added(Party party, Class<T> kind) {
    return changes(party).stream().filter(kind::isInstance).map(kind::cast);
  }

  /** It also notes those that have moved. */
  private List<Endpoint> endpoints(Party party, byte[] key, Stream<String> addresses) {
    Pin pin = Pin.of(key);
    List<Endpoint> all = addresses.map(address -> new Endpoint(address, pin)).toList();
    Notice notice = notices.get(party);
    if (notice != null) {
      all.forEach(first -> moved.put(first, new Endpoint(notice.place(first.address()), pin)));
    }
    return all;
  }

  public List<Notice.Change> changes(Party party) {
    Notice notice = notices.get(party);
    return notice == null ? List.of() : notice.changes();
  }

  /** An authority's mask and seal servers. */
  public List<Endpoint> servers(int authority) {
    return servers.get(authority - 1);
  }

  /** The same servers' first addresses, by the numbers from 1 that their operator runs them by. */
  public SortedMap<Integer, String> numberedServers(int authority) {
    SortedMap<Integer, String> all = new TreeMap<>();
    definition.authority(authority).servers().forEach(first -> all.put(all.size() + 1, first));
    Notice notice = notices.get(new Party(true, authority));
    if (notice != null) {
      all.putAll(notice.addedServers());
    }
    return all;
  }

  /** Those numbers, in ascending order. */
  public List<Integer> serverNumbers(int authority) {
    return serverNumbers.get(authority - 1);
  }

  public List<Definition.Worker> workers(int replica) {
    return workers.get(replica - 1);
  }

  public List<Endpoint> publicPorts(int replica) {
    return publicPorts.get(replica - 1);
  }

  /** One of a replica's workers, for a member's number or a count of tries. */
  public Endpoint publicPort(int replica, long turn) {
    return choose(publicPorts(replica), turn);
  }

  /** The server that holds a member's sessions. */
  public Endpoint server(int authority, long member) {
    return choose(servers(authority), member);
  }

  private static Endpoint choose(List<Endpoint> all, long turn) {
    return all.get(Math.floorMod(turn, all.size()));
  }

  /** Only the definition's workers keep the record's bundles. They come first in the lists. */
  public int keepers(int replica) {
    return definition.replica(replica).workers().size();
  }

  public List<Endpoint> peerPorts(int replica) {
    return peerPorts.get(replica - 1);
  }

  /** Where that process is now. */
  public Endpoint place(Endpoint first) {
    return moved.isEmpty() ? first : moved.getOrDefault(first, first);
  }

  /** With that notice, unless it has one that replaces it. */
  public AddressBook with(Notice notice) {
    Notice known = notices.get(notice.party());
    Notice next =
        known == null
            ? notice
            : notice.replaces(known) ? joined(notice, known) : joined(known, notice);
    if (known != null && !next.replaces(known)) {
      return this;
    }
    SortedMap<Party, Notice> more = new TreeMap<>(notices);
    more.put(notice.party(), next);
    return new AddressBook(definition, more, listed(), author);
  }

  private Notice joined(Notice later, Notice earlier) {
    if (author == null || !author.party().equals(later.party())) {
      return later;
    }
    List<Notice.Change> all = later.changesWith(earlier);
    try {
      return all.equals(later.changes()) ? later : author.signer().apply(all);
    } catch (IllegalArgumentException tooLong) {
      return later;
    }
  }

  /**
   * With all that is new in another's {@link #encode}. Throws IllegalArgumentException if it is
   * bad.
   */
  public AddressBook withAll(Manifest manifest, byte[] other) {
    AddressBook book = this;
    for (byte[] bytes : split(other)) {
      if (notices.values().stream().noneMatch(known -> Arrays.equals(known.encode(), bytes))) {
        book = book.with(Notice.decode(manifest, bytes));
      }
    }
    return book;
  }

  /** The notices here that another's {@link #encode} lacks. */
  List<byte[]> missingFrom(byte[] other) {
    List<byte[]> theirs = split(other);
    return notices.values().stream()
        .map(Notice::encode)
        .filter(own -> theirs.stream().noneMatch(bytes -> Arrays.equals(own, bytes)))
        .toList();
  }

  private List<byte[]> split(byte[] other) {
    List<byte[]> all = new ArrayList<>();
    ByteBuffer in = ByteBuffer.wrap(other);
    for (int left = servers.size() + workers.size(); in.hasRemaining(); left--) {
      if (left == 0 || in.remaining() < 2 || in.getChar(in.position()) > in.remaining() - 2) {
        throw new Malformed("the list of notices is malformed");
      }
      byte[] bytes = new byte[in.getChar()];
      in.get(bytes);
      all.add(bytes);
    }
    return all;
  }

  /** The book without any notice. */
  AddressBook listed() {
    return listed == null ? this : listed;
  }

  public boolean hasNotices() {
    return !notices.isEmpty();
  }

  /** Each notice after its length in 16 bits. */
  public byte[] encode() {
    return encoded.clone();
  }

  /** Names this set of notices. */
  public String tag() {
    return tag;
  }

  static String tagOf(byte[] encoded) {
    return HexFormat.of().formatHex(Sha256.of(encoded), 0, TAG_BYTES);
  }
}
