package org.quorate.setup;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.election.SafeText;
import org.quorate.election.standing.HostAnswer;
import org.quorate.election.standing.HostAnswer.Stage;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserCall;
import org.quorate.election.standing.OrganiserCall.Step;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.election.standing.VoteRequest;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** An organiser's calls to one host about one vote, one at a time. It never blocks. */
final class HostLink {
  /** Long enough for a host to check a large roll. A call that takes longer is sent again. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** After a call that brought the set-up no further. */
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private static final int MAX_QUOTED_CHARS = 300;

  private static final Comparator<HostAnswer> ORDER =
      Comparator.comparing(HostAnswer::stage).thenComparingLong(HostAnswer::rollBytes);

  final Organisation host;
  private final Network network;
  private final OrganiserKey key;
  private final VoteRequest request;
  private @Nullable CompletableFuture<Response> call;
  private @Nullable HostAnswer answer;
  private String trouble = "";
  private long notBefore = System.nanoTime();

  HostLink(Network network, OrganiserKey key, VoteRequest request, Organisation host) {
    this.network = network;
    this.key = key;
    this.request = request;
    this.host = host;
  }

  /** Its latest. */
  Optional<HostAnswer> answer() {
    return Optional.ofNullable(answer);
  }

  Stage stage() {
    return answer == null ? Stage.ASKED : answer.stage();
  }

  boolean isWithdrawn() {
    return answer != null && answer.note().equals(HostAnswer.WITHDRAWN);
  }

  /** Takes the answer to its call, if that has come. Returns whether it may send another. */
  boolean isFree() {
    if (call != null && call.isDone()) {
      HostAnswer before = answer;
      trouble =
          call.state() == Future.State.SUCCESS
              ? take(call.resultNow())
              : "cannot be reached: " + tamed(Futures.cause(call.exceptionNow()).getMessage());
      call = null;
      notBefore = System.nanoTime() + (hasPassed(before) ? 0 : PAUSE.toNanos());
    }
    return call == null && System.nanoTime() - notBefore >= 0;
  }

  private boolean hasPassed(@Nullable HostAnswer before) {
    return answer != null && (before == null || ORDER.compare(answer, before) > 0);
  }

  private String take(Response response) {
    if (response.status() == 404) {
      // It has lost the vote, so it is asked again.
      answer = null;
    }
    if (response.status() >= 500) {
      return response.saysNoRoom() ? trouble : "has trouble. Its operator's log says what";
    }
    if (response.status() != 200) {
      return "refuses: " + tamed(response.text());
    }
    try {
      answer = HostAnswer.decode(response.body());
      return "";
    } catch (IllegalArgumentException e) {
      return "gives a malformed answer";
    }
  }

  void send(Step step, List<byte[]> parts) {
    byte[] signed = OrganiserCall.sign(key, host, request, step, parts);
    call = network.send(host.endpoint(), Request.post(OrganiserCall.PATH, signed), TIMEOUT);
  }

  /** Where it stands, in words that follow its name. */
  String standing() {
    if (!trouble.isEmpty()) {
      return trouble;
    }
    if (answer == null) {
      return "is being asked";
    }
    return switch (answer.stage()) {
      case ASKED -> "waits for its operator, since " + tamed(answer.note());
      case DECLINED -> "has declined";
      case SET_UP -> "hosts the vote";
      default -> "has agreed";
    };
  }

  static String tamed(@Nullable String said) {
    String text = String.valueOf(said);
    return SafeText.spelled(text.substring(0, Math.min(text.length(), MAX_QUOTED_CHARS)).strip());
  }
}
