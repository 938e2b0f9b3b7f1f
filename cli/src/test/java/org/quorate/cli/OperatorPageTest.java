package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.quorate.cli.Federation.REPLICAS;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.cli.Federation.Vote;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.setup.HostCalls;

/** North's operator has no shell but for the link. */
class OperatorPageTest {
  private final HttpClient browser =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
  private Federation all;

  @BeforeEach
  void install(@TempDir Path dir) throws IOException {
    all = new Federation(dir);
  }

  @AfterEach
  void stop() throws IOException {
    browser.close();
    all.close();
  }

  private URI link() {
    return URI.create(all.at("North", 0, "page").lines().findFirst().orElseThrow());
  }

  private HttpResponse<String> send(URI page, String... fields) throws Exception {
    HttpRequest.Builder request = HttpRequest.newBuilder(page).timeout(Duration.ofMinutes(2));
    StringBuilder form = new StringBuilder();
    for (int i = 0; i < fields.length; i += 2) {
      form.append(fields[i])
          .append('=')
          .append(URLEncoder.encode(fields[i + 1], UTF_8))
          .append('&');
      request.POST(HttpRequest.BodyPublishers.ofString(form.toString()));
    }
    return browser.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private String allow(String partners, String threshold) throws Exception {
    String limits = "members 500 votes 5 days 90 disk 900 do allow";
    List<String> fields = new ArrayList<>(List.of(limits.split(" ", -1)));
    fields.addAll(
        List.of("organiser", all.organiser, "partners", partners, "threshold", threshold));
    return send(link().resolve("rules"), fields.toArray(String[]::new)).body();
  }

  @Test
  void onlyItsLatestLinkOpensItAndRulesAreCheckedAsByTheCommand() throws Exception {
    all.start(List.of("North"));
    URI old = link();
    assertEquals(
        "rw-------",
        PosixFilePermissions.toString(
            Files.getPosixFilePermissions(all.dir.resolve("North/page"))));
    all.stop(List.of("North"));
    all.start(List.of("North"));
    assertNotEquals(old.getPath(), link().getPath());
    for (String path : List.of("/", "/rules", old.getPath(), old.getPath() + "rules")) {
      assertEquals(403, send(link().resolve(path)).statusCode());
      assertEquals(403, send(link().resolve(path), "organiser", all.organiser).statusCode());
    }

    String partners = String.join("\r\n", all.lines.values());
    String refused = allow(partners, "");
    assertHolds("No vote could meet this rule", refused);
    assertHolds("give a least threshold of 2", refused);
    assertHolds(all.lines.get("East"), refused);
    assertHolds("Partners, line 6", allow(partners + "\n</textarea>", "2"));
    assertFalse(all.at("North", 0, "status").contains("Kestrel"));
    assertHolds("You agree in advance", allow(partners, "2"));
    assertHolds("Kestrel may ask for 5 votes at once", all.at("North", 0, "status"));
    send(link().resolve("rules"), "do", "forbid", "organiser", all.organiser);
    assertFalse(all.at("North", 0, "status").contains("Kestrel"));
  }

  @Test
  void sheAgreesApprovesTheTimeThatSheSawAndErases() throws Exception {
    REPLICAS.stream().skip(1).forEach(all::setRule);
    all.start(REPLICAS);
    assertHolds("Each waits for you", allow("", ""));
    Vote vote = all.vote("<b>AGM", 60);
    try (Federation.Asking asking = vote.beginAsking()) {
      asking.await("North waits for its operator");
      assertHolds("Kestrel asks you to host", send(link()).body());
      String shown = send(link().resolve(vote.shortId())).body();
      List.of("&lt;b&gt;AGM", "Agreed?", all.lines.get("East"))
          .forEach(it -> assertHolds(it, shown));
      assertFalse(shown.contains("<b>"));
      assertHolds("The set-up follows", send(link().resolve(vote.shortId()), "do", "agree").body());
      asking.end();
    }
    URI page = link().resolve(vote.shortId());
    Instant seen = vote.manifest().definition().closes().plusSeconds(3600);
    try (Network network = HttpNetwork.client(1)) {
      HostCalls calls = vote.calls(network);
      awaitNorth(calls, new ExtensionCall(seen, "<i>Outage"), HostCalls.State.WAITING);
      assertHolds("&lt;i&gt;Outage", send(link()).body());
      ExtensionCall swapped = new ExtensionCall(seen.plusSeconds(86_400), "");
      awaitNorth(calls, swapped, HostCalls.State.WAITING);
      assertHolds(
          "Authority 1 has signed",
          send(page, "do", "extend", "closes", "" + seen.toEpochMilli()).body());
      awaitNorth(calls, swapped, HostCalls.State.WAITING);
      awaitNorth(calls, new ExtensionCall(seen, ""), HostCalls.State.DONE);
    }
    assertHolds("Tick the box first", send(page, "do", "erase").body());
    send(page, "do", "erase", "sure", "on");
    vote.awaitState("North", "erased");
    assertHolds("Secrets erased", send(link()).body());
  }

  private static void awaitNorth(HostCalls calls, ExtensionCall call, HostCalls.State state) {
    Eventually.sees(
        "North's answer", () -> calls.extend(call).getFirst(), it -> it.state() == state);
  }
}
