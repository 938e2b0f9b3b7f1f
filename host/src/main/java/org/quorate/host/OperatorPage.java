package org.quorate.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.quorate.base.Require;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.Organiser;
import org.quorate.election.standing.VoteRequest;
import org.quorate.group.Entropy;
import org.quorate.host.OperatorViews.News;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operator's page. It does what her commands do, and like them it works on the host's folder.
 *
 * <p>It listens on the loopback only, and every path begins with a secret that is new at each start
 * and lies in that folder. So only who can read the folder can use it. It sets no cookie, since a
 * browser would send that to every port of this machine.
 */
final class OperatorPage implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorPage.class);
  private static final int MAX_FORM_BYTES = 1 << 20;

  private static final Map<String, String> HEADERS =
      Map.of(
          "content-type", "text/html; charset=utf-8",
          "cache-control", "no-store",
          "referrer-policy", "no-referrer",
          "x-content-type-options", "nosniff",
          "content-security-policy",
              "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'");

  private final StandingService service;
  private final HostFolder folder;
  private final String root = "/" + HexFormat.of().formatHex(Entropy.bytes(20)) + "/";
  private final OperatorViews views;
  private final HttpServer server;

  /** What came of her last form, which the next page shows once. */
  private final AtomicReference<News> news = new AtomicReference<>(News.NONE);

  /**
   * @param address a loopback {@code host:port}, where port 0 is any that is free
   * @param summary puts a request into words
   */
  OperatorPage(StandingService service, String address, Function<VoteRequest, String> summary)
      throws IOException {
    this.service = service;
    folder = service.folder();
    views = new OperatorViews(service, root, summary);
    URI place = URI.create("http://" + address);
    Require.that(place.getHost() != null && place.getPort() >= 0, address + " is not host:port.");
    InetSocketAddress socket = new InetSocketAddress(place.getHost(), place.getPort());
    Require.that(
        !socket.isUnresolved() && socket.getAddress().isLoopbackAddress(),
        "the page must be on 127.0.0.1 or [::1]. Reach it from elsewhere with `ssh -L`.");
    try {
      server = HttpServer.create(socket, 0);
    } catch (IOException e) {
      throw new IllegalStateException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
    try {
      folder.notePageLink(
          URI.create("http://" + place.getHost() + ":" + server.getAddress().getPort() + root));
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      HEADERS.forEach(exchange.getResponseHeaders()::set);
      String path = String.valueOf(exchange.getRequestURI().getRawPath());
      String start = path.substring(0, Math.min(path.length(), root.length()));
      if (!MessageDigest.isEqual(root.getBytes(UTF_8), start.getBytes(UTF_8))) {
        send(exchange, 403, OperatorViews.STRANGERS);
      } else if (exchange.getRequestMethod().equals("POST")) {
        take(exchange, path.substring(root.length()));
      } else {
        show(exchange, path.substring(root.length()));
      }
    }
  }

  private void show(HttpExchange exchange, String page) throws IOException {
    if (page.equals("style.css")) {
      exchange.getResponseHeaders().set("content-type", "text/css");
      send(exchange, 200, OperatorViews.STYLE);
      return;
    }
    String html;
    int status = 200;
    try {
      News last = news.getAndSet(News.NONE);
      html =
          switch (page) {
            case "" -> views.overview(last);
            case "rules" -> views.rules(last, Map.of());
            default -> views.vote(last, folder.find(page));
          };
    } catch (IOException | IllegalArgumentException e) {
      status = 404;
      html = views.only(News.of(e));
    }
    send(exchange, status, html);
  }

  private void take(HttpExchange exchange, String page) throws IOException {
    Map<String, String> form = new HashMap<>();
    try {
      byte[] body = exchange.getRequestBody().readNBytes(MAX_FORM_BYTES + 1);
      Require.that(body.length <= MAX_FORM_BYTES, "the form is too long.");
      for (String pair : new String(body, UTF_8).split("&", -1)) {
        String[] parts = pair.split("=", 2);
        form.put(parts[0], parts.length < 2 ? "" : URLDecoder.decode(parts[1], UTF_8).strip());
      }
      news.set(new News(false, page.equals("rules") ? changeRule(form) : act(page, form)));
    } catch (IOException | RuntimeException e) {
      LOG.debug("the operator's form was refused", e);
      if (page.equals("rules")) {
        // With what she has typed.
        send(exchange, 422, views.rules(News.of(e), form));
        return;
      }
      news.set(News.of(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    exchange.getResponseHeaders().set("location", root + (page.equals("rules") ? page : ""));
    exchange.sendResponseHeaders(303, -1);
  }

  private List<String> act(String id, Map<String, String> form)
      throws IOException, InterruptedException {
    VoteFolder vote = folder.find(id);
    String action = form.getOrDefault("do", "");
    if (action.equals("erase") || action.equals("delete")) {
      Require.that(form.containsKey("sure"), "tick the box first, since this cannot be undone.");
    }
    List<String> said =
        switch (action) {
          case "agree" -> {
            vote.decide(true);
            yield List.of("Agreed. The set-up follows by itself.");
          }
          case "decline" -> {
            vote.decide(false);
            yield List.of("Declined.");
          }
          case "extend" -> vote.extension().approve(closes(form), service::now);
          case "refuse" -> {
            vote.extension().decline(closes(form));
            yield List.of("You have declined the later close.");
          }
          case "erase" -> {
            vote.ending().orderErasing();
            yield List.of("Its secrets are being erased.");
          }
          case "delete" -> {
            vote.ending().orderDeleting(service.now());
            yield List.of("It is being deleted.");
          }
          default -> throw new IllegalArgumentException("no such button.");
        };
    LOG.info("vote {}: the operator presses \"{}\"", vote.shortId(), action);
    service.live(vote).ifPresent(HostedVote::reviewSoon);
    return said;
  }

  /** The form names the time that she saw, since the organiser may since have asked for another. */
  private static Instant closes(Map<String, String> form) {
    return Instant.ofEpochMilli(Long.parseLong(form.getOrDefault("closes", "")));
  }

  private List<String> changeRule(Map<String, String> form) throws IOException {
    Organiser organiser = Organiser.parse(form.getOrDefault("organiser", ""));
    if (form.getOrDefault("do", "").equals("forbid")) {
      var _ = folder.forbid(organiser);
      return List.of(organiser.name() + " can ask for nothing more.");
    }
    List<Organisation> partners =
        Organisation.parseAll("Partners", form.getOrDefault("partners", ""));
    boolean hasThreshold = !form.getOrDefault("threshold", "").isEmpty();
    Require.that(!partners.isEmpty() || !hasThreshold, "a least threshold needs partners.");
    Permission.Rule rule =
        hasThreshold
            ? new Permission.Rule(partners, number(form, "threshold"))
            : Permission.Rule.among(folder.self(), partners);
    Permission permission =
        new Permission(
            organiser,
            number(form, "members"),
            number(form, "votes"),
            number(form, "days"),
            number(form, "disk"),
            partners.isEmpty()
                ? Optional.empty()
                : Optional.of(rule.requireAttainable(folder.self(), "a least threshold of")));
    folder.allow(permission);
    return List.of(permission.describe());
  }

  private static int number(Map<String, String> form, String name) {
    String text = form.getOrDefault(name, "");
    Require.that(text.matches("[0-9]{1,9}"), "give each limit as a whole number.");
    return Integer.parseInt(text);
  }

  private static void send(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    boolean isHead = exchange.getRequestMethod().equals("HEAD");
    exchange.sendResponseHeaders(status, isHead ? -1 : body.length);
    if (!isHead) {
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
