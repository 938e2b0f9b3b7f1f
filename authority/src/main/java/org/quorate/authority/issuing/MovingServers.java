package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Notice;

/**
 * Goes under a {@link Directory}, and sends to an authority's old address until its new one has
 * answered. A notice comes before the move that it announces, and the key is the same.
 */
public final class MovingServers extends ForwardingNetwork {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TRY_AGAIN_AFTER = Duration.ofMillis(200);

  /** Every address of each server that has moved, oldest first, under its latest. */
  private record Moves(AddressBook book, Map<Endpoint, List<Endpoint>> ways) {}

  private final int authorities;
  private final Supplier<AddressBook> books;

  /** How far along its way each server has answered, by its first address. -1 if it has not. */
  private final Map<Endpoint, Integer> reached = new ConcurrentHashMap<>();

  private final Set<Endpoint> trying = ConcurrentHashMap.newKeySet();
  private volatile Moves moves;

  public MovingServers(Network sockets, int authorities, Supplier<AddressBook> books) {
    super(sockets);
    this.authorities = authorities;
    this.books = books;
    moves = movesIn(books.get());
    moves.ways.values().forEach(way -> reached.put(way.getFirst(), -1));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    AddressBook book = books.get();
    Moves known = moves;
    if (!book.equals(known.book)) {
      known = movesIn(book);
      moves = known;
    }
    List<Endpoint> way = known.ways.get(to);
    if (way == null) {
      return super.send(to, request, timeout);
    }
    int at = reached.getOrDefault(way.getFirst(), 0);
    for (int later = at + 1; later < way.size(); later++) {
      tryAt(way, later);
    }
    return super.send(at < 0 || at >= way.size() ? to : way.get(at), request, timeout);
  }

  private void tryAt(List<Endpoint> way, int index) {
    Endpoint place = way.get(index);
    if (trying.add(place)) {
      Futures.then(
          super.send(place, Request.get("/health"), TIMEOUT),
          (answer, _) -> {
            if (answer != null) {
              // A server that has moved back is at the later of its two places on the way.
              reached.merge(way.getFirst(), way.lastIndexOf(place), Math::max);
            }
            after(TRY_AGAIN_AFTER, () -> trying.remove(place));
          });
    }
  }

  private Moves movesIn(AddressBook book) {
    Map<Endpoint, List<Endpoint>> ways = new HashMap<>();
    for (int j = 1; j <= authorities; j++) {
      var pin = book.servers(j).getFirst().pin();
      for (Notice.Change change : book.changes(new Notice.Party(true, j))) {
        if (change instanceof Notice.Move(String from, String to)) {
          Endpoint old = new Endpoint(from, pin);
          List<Endpoint> way = new ArrayList<>(ways.getOrDefault(old, List.of(old)));
          ways.remove(old);
          way.add(new Endpoint(to, pin));
          ways.put(way.getLast(), way);
        }
      }
    }
    return new Moves(book, ways);
  }
}
