package org.quorate.boardclient.orders;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.encoding.Format;
import org.quorate.tlog.Receipt;

/**
 * Posts amendments until the log holds each, or never can. A worker puts them in one batch, so the
 * log takes them in this order. None may depend on another of the group.
 */
public record AmendmentGroup(BoardQuery board, List<byte[]> entries) {
  public static final String PATH = "/amendment-group";

  /** As many as one batch holds. */
  public static final int MOST = 256;

  public static final int MAX_BYTES = 64 << 10;

  /** Room for each entry's receipt, on the largest board. */
  private static final int ANSWER_BYTES = 16 << 10;

  /** One replica gets this long, before all are asked. */
  private static final Duration FIRST_TRY = Duration.ofSeconds(1);

  public enum Kind {
    LOGGED,
    /** The log keeps it out for good. */
    KEPT_OUT,
    /** The same, since it has as many revocations, or departures from a section, as it takes. */
    OVER_LIMIT
  }

  /** The position is 0 unless it is logged. */
  public record Outcome(Kind kind, long position) {}

  public AmendmentGroup {
    Require.that(entries.size() <= MOST, "a group has at most " + MOST + " amendments");
    entries = List.copyOf(entries);
  }

  /** The entries of a posted group. */
  public static List<byte[]> decode(byte[] body) {
    return ByteReader.whole(
        "group of amendments",
        body,
        in -> in.countedList(MOST, one -> one.countedBytes(Format.AMENDMENT.typicalBytes())));
  }

  public static Request request(List<byte[]> entries) {
    ByteWriter out = new ByteWriter().countedList(entries, (entry, to) -> to.countedBytes(entry));
    return Request.post(PATH, out.bytes()).allowingAnswerOf((long) ANSWER_BYTES * entries.size());
  }

  /** A worker's answer to a group, from what it would answer to each entry alone. */
  public static Response answer(List<Response> each) {
    return Response.ok(
        new ByteWriter()
            .countedList(each, (one, out) -> out.u16(one.status()).countedBytes(one.body()))
            .bytes());
  }

  /**
   * One outcome for each entry: a receipt, or the word of f + 1 replicas that it is kept out.
   *
   * @throws IOException if they do not come in time. Any of the entries may still be logged
   */
  public List<Outcome> post(Duration patience) throws IOException {
    if (entries.isEmpty()) {
      return List.of();
    }
    Definition definition = board.manifest().definition();
    Optional<List<Outcome>> atOnce = firstAnswer(definition).filter(AmendmentGroup::allLogged);
    if (atOnce.isPresent()) {
      return atOnce.get();
    }
    int needed = definition.faults() + 1;
    List<List<Outcome>> answers = board.ask(request(entries), this::read, needed, patience);
    List<Outcome> outcomes =
        IntStream.range(0, answers.isEmpty() ? 0 : entries.size())
            .mapToObj(i -> best(answers.stream().map(answer -> answer.get(i)).toList()))
            .toList();
    if (answers.isEmpty() || (answers.size() < needed && !allLogged(outcomes))) {
      throw new IOException("the board did not answer within " + patience.toSeconds() + " s");
    }
    return outcomes;
  }

  private static boolean allLogged(List<Outcome> outcomes) {
    return outcomes.stream().allMatch(one -> one.kind() == Kind.LOGGED);
  }

  private static Outcome best(List<Outcome> said) {
    return said.stream().min(Comparator.comparing(Outcome::kind)).orElseThrow();
  }

  private Optional<List<Outcome>> firstAnswer(Definition definition) {
    int any = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    int replicas = definition.replicas().size();
    Endpoint worker =
        Directory.books(board.network(), definition)
            .get()
            .publicPort(1 + any % replicas, any / replicas);
    try {
      var sent = board.network().send(worker, request(entries), FIRST_TRY);
      return Optional.of(read(Futures.join(sent, FIRST_TRY)));
    } catch (CompletionException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private List<Outcome> read(Response reply) {
    Require.that(reply.status() == 200, "the worker has not decided the group");
    return ByteReader.whole(
        "answer to a group",
        reply.body(),
        in -> {
          Require.that(in.u32() == entries.size(), "it answers another group");
          List<Outcome> outcomes = new ArrayList<>();
          entries.forEach(e -> outcomes.add(outcome(e, in.u16(), in.countedBytes(ANSWER_BYTES))));
          return outcomes;
        });
  }

  private Outcome outcome(byte[] entry, int status, byte[] body) {
    return switch (status) {
      case 403 -> new Outcome(Kind.OVER_LIMIT, 0);
      case 409 -> new Outcome(Kind.KEPT_OUT, 0);
      default ->
          new Outcome(Kind.LOGGED, Receipt.verify(body, entry, board.manifest().policy()).index());
    };
  }
}
