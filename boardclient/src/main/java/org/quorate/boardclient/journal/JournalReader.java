package org.quorate.boardclient.journal;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.quorate.election.NotYetNote;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.journal.JournalAuthor;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.TermClaim;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.journal.TransactionHeader;

/**
 * Reads one registrar's journal, for a node. A restore puts the {@link #question} to each counter,
 * and so decides whom to wait for. Not thread-safe.
 */
public final class JournalReader {
  private final JournalCalls calls;
  private final SortedMap<Integer, JournalReply> replies = new TreeMap<>();
  private final Set<Integer> neverStoredOne = new HashSet<>();

  /** The network must present a node's TLS key. */
  public JournalReader(JournalAuthor author, Network network, Duration patience) {
    calls =
        new JournalCalls(
            author,
            network,
            (read, _) -> JournalRequest.unsigned(author.registrar(), (JournalRequest.Read) read),
            patience);
  }

  public Request question() {
    return Request.post(
        JournalRequest.PATH,
        JournalRequest.unsigned(calls.author().registrar(), new JournalRequest.Read(0)));
  }

  /** Tells whether this is an answer to the question. */
  public boolean take(int authority, Response response) {
    try {
      replies.put(authority, JournalReply.decode(calls.author(), response.body()));
      if (response.headers().containsKey(NotYetNote.NO_AMENDMENT_HEADER)) {
        neverStoredOne.add(authority);
      }
      return true;
    } catch (IllegalArgumentException noReply) {
      return false;
    }
  }

  /** The entries of the newest chain that an authority gives, less the refused, in their order. */
  public List<byte[]> amendments() throws IOException {
    return fold(newestChain());
  }

  /** What a counter that is no witness takes from the others. */
  public record Others(TermClaim latest, List<Transaction> chain) {}

  /**
   * Asks every counter. It is empty unless enough witnesses answer, of which the caller is none.
   */
  public Optional<Others> askOthers() throws IOException {
    int needed = JournalKeeper.toCatchUp(calls.definition());
    replies.putAll(
        calls.askAll(
            new JournalRequest.Read(0),
            some -> JournalCalls.witnesses(some) >= needed,
            _ -> false));
    if (JournalCalls.witnesses(replies.values()) < needed) {
      return Optional.empty();
    }
    Optional<TermClaim> latest =
        replies.values().stream()
            .flatMap(one -> one.claim().stream())
            .max(Comparator.comparingLong(TermClaim::term));
    List<Transaction> chain = newestChain();
    return latest
        .filter(_ -> !chain.isEmpty() && JournalCalls.witnesses(replies.values()) >= needed)
        .map(claim -> new Others(claim, chain));
  }

  private List<Transaction> newestChain() throws IOException {
    for (Optional<TransactionHeader> end = JournalCalls.newest(replies.values());
        end.isPresent();
        end = JournalCalls.newest(replies.values())) {
      Optional<List<Transaction>> chain = calls.fetch(1, end.get(), replies);
      if (chain.isPresent()) {
        return chain.get();
      }
    }
    return List.of();
  }

  /**
   * How many of those who answered have the journal, or can show that they never stored an
   * amendment. One that then withheld its chain from {@link #amendments} does not count.
   */
  public int witnesses() {
    return (int)
        replies.entrySet().stream()
            .filter(one -> one.getValue().isWitness() || neverStoredOne.contains(one.getKey()))
            .count();
  }

  private static List<byte[]> fold(List<Transaction> chain) {
    Map<Amendment, byte[]> entries = new LinkedHashMap<>();
    for (Transaction one : chain) {
      one.refused().forEach(entries::remove);
      one.entries().forEach(entry -> entries.put(Amendment.claimed(entry), entry));
    }
    return List.copyOf(entries.values());
  }
}
