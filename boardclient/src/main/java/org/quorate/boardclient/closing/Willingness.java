package org.quorate.boardclient.closing;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;

/**
 * One unbroken time in which an authority is willing to close. A signature cannot be recalled, so
 * it signs only once it knows that t authorities were willing at one moment of that time. It uses
 * no clock: the moments are those at which it begins a round of calls. Thread-safe.
 */
public final class Willingness {
  /** Followed by the deadline in milliseconds, a slash, and {@link WillingSpans#next}. */
  public static final String PATH = "/close/willing/";

  /** In place of what a replica's last answer gave. */
  public static final String FIRST_CALL = "0/0";

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * About two minutes of calls, for each worker of a replica. Others' spans are placed among these.
   */
  private static final int CALLS_KEPT = 256;

  /** A call of its own, by a replica's number, and the rounds in which it left and was answered. */
  private record Call(long number, long sent, long answered) {}

  /** By a replica's word, an authority was willing as each of these rounds began. */
  private record Word(int replica, int authority, long first, long last) {}

  private static final class Contact {
    final Deque<Call> calls = new ArrayDeque<>();
    String next = FIRST_CALL;
    List<Word> words = List.of();
  }

  private final Definition definition;
  private final int self;
  private final Supplier<AddressBook> books;
  private final Network network;
  private final Instant deadline;
  private final Map<Integer, Contact> contacts = new HashMap<>();
  private long round;
  private boolean shared;

  /** The network must present that authority's TLS key. */
  public Willingness(
      Definition definition,
      int self,
      Supplier<AddressBook> books,
      Network network,
      Instant deadline) {
    this.definition = definition;
    this.self = self;
    this.books = books;
    this.network = network;
    this.deadline = deadline;
  }

  public Instant deadline() {
    return deadline;
  }

  /** Tells every worker that it still lasts. It does not wait. */
  public synchronized void tell() {
    long sent = ++round;
    for (int r = 1; r <= definition.replicas().size(); r++) {
      int replica = r;
      Contact contact = contacts.computeIfAbsent(replica, _ -> new Contact());
      String path = PATH + deadline.toEpochMilli() + "/" + contact.next;
      for (Endpoint worker : books.get().publicPorts(r)) {
        Futures.then(
            network.send(worker, Request.post(path, new byte[0]), TIMEOUT),
            (reply, _) -> {
              if (reply != null && reply.status() == 200) {
                WillingSpans.parse(reply.text())
                    .ifPresent(said -> take(replica, contact, sent, said));
              }
            });
      }
    }
  }

  private synchronized void take(int replica, Contact contact, long sent, WillingSpans said) {
    contact.next = said.next();
    contact.calls.addLast(new Call(said.own().to(), sent, round));
    if (contact.calls.size() > CALLS_KEPT * books.get().publicPorts(replica).size()) {
      contact.calls.removeFirst();
    }
    List<Word> words = new ArrayList<>();
    said.others()
        .forEach(
            (authority, span) -> {
              // A call outside its own span may have been to an earlier run of that replica.
              List<Call> within =
                  contact.calls.stream()
                      .filter(call -> said.own().covers(call.number) && span.covers(call.number))
                      .toList();
              if (authority != self && !within.isEmpty()) {
                long answered = within.stream().mapToLong(Call::answered).min().orElseThrow();
                long last = within.stream().mapToLong(Call::sent).max().orElseThrow();
                words.add(new Word(replica, authority, answered + 1, last));
              }
            });
    contact.words = words;
  }

  /** Whether t - 1 others were willing as one round began, each by more than f replicas' word. */
  public synchronized boolean isShared() {
    List<Word> words = contacts.values().stream().flatMap(one -> one.words.stream()).toList();
    shared =
        shared
            || words.stream()
                .mapToLong(Word::first)
                .distinct()
                .anyMatch(moment -> 1 + othersAt(words, moment) >= definition.threshold());
    return shared;
  }

  private long othersAt(List<Word> words, long moment) {
    return words.stream()
        .filter(word -> word.first <= moment && moment <= word.last)
        .collect(
            Collectors.groupingBy(
                Word::authority, Collectors.mapping(Word::replica, Collectors.toSet())))
        .values()
        .stream()
        .filter(replicas -> replicas.size() > definition.faults())
        .count();
  }
}
