package org.quorate.authority.issuing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.net.Response;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.RelayFrame;

/** The masks that one batch of voters has asked for, and the replies that will carry them. */
final class MaskOrders {
  private static final byte[] NONE = {};

  /** One voter's reply, which goes out when every authority that she wants has had its turn. */
  static final class Order {
    private final MaskJob job;
    private final byte[] openReply;
    private final boolean wantsProofs;
    private final CompletableFuture<Response> reply;
    private final SortedMap<Integer, byte[]> notes = new TreeMap<>();
    private byte[] standby = NONE;

    /** The authorities, and this server's own part of the reply. */
    private int awaited;

    Order(MaskJob job, byte[] openReply, boolean wantsProofs, CompletableFuture<Response> reply) {
      this.job = job;
      this.openReply = openReply;
      this.wantsProofs = wantsProofs;
      this.reply = reply;
    }

    private void take(int authority, byte[] note) {
      synchronized (this) {
        if (note.length > 0) {
          notes.put(authority, note);
        }
        if (--awaited > 0) {
          return;
        }
      }
      reply.complete(Response.ok(new Delivery(openReply, notes, standby).encode()));
    }
  }

  private final Authority self;
  private final AuthorityLinks peers;
  private final List<Order> all = new ArrayList<>();
  private final Map<Integer, List<Order>> byAuthority = new TreeMap<>();

  MaskOrders(Authority self, AuthorityLinks peers) {
    this.self = self;
    this.peers = peers;
  }

  void add(Order order, List<Integer> wanted) {
    order.awaited = wanted.size() + 1;
    all.add(order);
    wanted.forEach(j -> byAuthority.computeIfAbsent(j, _ -> new ArrayList<>()).add(order));
  }

  /** Sends the other authorities their frames. */
  void relay() {
    byAuthority.forEach(
        (j, orders) -> {
          for (int at = 0; j != self.number() && at < orders.size(); at += RelayFrame.MAX_JOBS) {
            List<Order> some =
                orders.subList(at, Math.min(orders.size(), at + RelayFrame.MAX_JOBS));
            Futures.then(
                peers.ask(j, jobs(some)),
                (notes, _) -> deliver(j, some, notes == null ? List.of() : notes));
          }
        });
  }

  /** The masks that this authority must issue itself. */
  List<MaskJob> ownJobs() {
    return jobs(own());
  }

  /** Takes this authority's notes, and adds the standby proofs that the voters will need. */
  void finish(List<byte[]> ownNotes) {
    deliver(self.number(), own(), ownNotes);
    List<Integer> silent = peers.silent();
    for (Order order : all) {
      if (order.wantsProofs && !silent.isEmpty()) {
        order.standby = proofs(order.job.member(), silent);
      }
      order.take(self.number(), NONE);
    }
  }

  private byte[] proofs(int member, List<Integer> authorities) {
    try {
      return self.election().standbyProofs(member, authorities).encode();
    } catch (RuntimeException damagedTable) {
      // She asks a replica instead.
      return NONE;
    }
  }

  private List<Order> own() {
    return byAuthority.getOrDefault(self.number(), List.of());
  }

  private static List<MaskJob> jobs(List<Order> orders) {
    return orders.stream().map(order -> order.job).toList();
  }

  private static void deliver(int authority, List<Order> orders, List<byte[]> notes) {
    for (int i = 0; i < orders.size(); i++) {
      orders.get(i).take(authority, notes.isEmpty() ? NONE : notes.get(i));
    }
  }
}
