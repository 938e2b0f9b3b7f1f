package org.quorate.client.orders;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.client.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;

/**
 * One unbroken time in which an authority is willing to close. A signature cannot be recalled, so
 * it signs only once more than f replicas say that t authorities were willing at one moment of that
 * time. Thread-safe.
 */
public final class Willingness {
  /**
   * Followed by the deadline in milliseconds, a slash, and the body of that worker's last answer.
   * The status is 200 if enough are willing, and 202 if not.
   */
  public static final String PATH = "/close/willing/";

  /** In place of a last answer. */
  public static final String FIRST_CALL = "0/0";

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final Definition definition;
  private final Supplier<AddressBook> books;
  private final Network network;
  private final Instant deadline;
  private final Map<Endpoint, String> answers = new ConcurrentHashMap<>();
  private final Set<Integer> confirmedBy = ConcurrentHashMap.newKeySet();

  /** The network must present the authority's TLS key. */
  public Willingness(
      Definition definition, Supplier<AddressBook> books, Network network, Instant deadline) {
    this.definition = definition;
    this.books = books;
    this.network = network;
    this.deadline = deadline;
  }

  public Instant deadline() {
    return deadline;
  }

  /** Tells every worker that it still lasts. It does not wait. */
  public void tell() {
    for (int r = 1; r <= definition.replicas().size(); r++) {
      int replica = r;
      for (Endpoint worker : books.get().publicPorts(r)) {
        String path =
            PATH + deadline.toEpochMilli() + "/" + answers.getOrDefault(worker, FIRST_CALL);
        Futures.then(
            network.send(worker, Request.post(path, new byte[0]), TIMEOUT),
            (reply, _) -> {
              String said = reply == null ? "" : reply.text().strip();
              if (reply != null && said.matches("[0-9]{1,15}/[0-9]{1,15}")) {
                answers.put(worker, said);
                if (reply.status() == 200) {
                  confirmedBy.add(replica);
                }
              }
            });
      }
    }
  }

  /** Whether an honest replica has found t authorities willing at once, this one among them. */
  public boolean isShared() {
    return confirmedBy.size() > definition.faults();
  }
}
