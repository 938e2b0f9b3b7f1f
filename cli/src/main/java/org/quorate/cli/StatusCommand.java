package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Json;
import org.quorate.boardclient.lights.LightCheck;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SafeText;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.OperatorPort;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.TlsIdentity;
import org.quorate.operations.BrowserCheck;
import org.quorate.operations.CastNames;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.ElectionWatch;
import org.quorate.operations.StatusMetrics;
import org.quorate.operations.StatusProbe;
import org.quorate.operations.StatusTable;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "status",
    description = "Show the whole cluster: who is up, who lags, turnout, and who has opened.",
    footer = {
      "%nExits 1, and says why, if members cannot vote or will not be served in time,",
      "the close or the count is held up, or the board has gone back or forked.",
      "Exits 3 if it goes on, but one more failure would stop it or browsers refuse",
      "every authority. It needs only the manifest.",
      "%nExamples:",
      "  quorate status --election election",
      "  quorate status --election election --json"
    })
final class StatusCommand implements Callable<Integer> {
  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR_OR_URL",
      converter = VotingSite.Address.class,
      description = "Where the manifest is: the election folder, or the voting page's address.")
  private String place;

  @Option(
      names = "--site",
      paramLabel = "DIR_OR_URL",
      converter = VotingSite.Address.class,
      description = "The voting site, whose lights it checks. Default: --election, if that is one.")
  private @Nullable String site;

  @Option(names = "--json", description = "Print one line of JSON.")
  private boolean json;

  @Option(
      names = "--all-up",
      description = "Exit 1 also unless every row and every shard is up, as after an upgrade.")
  private boolean allUp;

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Keep watching, and serve the findings at /metrics there, for the alerts.")
  private @Nullable String metrics;

  private Manifest manifest() throws IOException {
    if (!place.contains("://")) {
      return ElectionFolder.readManifest(Path.of(place));
    }
    try (PublicRecord site = PublicRecord.at(place)) {
      return Manifest.decode(site.read("manifest", Entry.MAX_BYTES));
    }
  }

  /** Null if it knows of no site. */
  private @Nullable LightCheck lights(Manifest manifest) throws IOException {
    String where = site != null ? site : VotingSite.isAt(place) ? place : null;
    if (where == null) {
      return null;
    }
    try (PublicRecord files = PublicRecord.at(where)) {
      return LightCheck.of(manifest, files.sources().getFirst(), InstantSource.system());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Manifest manifest = manifest();
    if (!manifest.definition().makesBallots()) {
      System.err.println(manifest.definition().whyNoBallots());
    }
    if (metrics != null) {
      serve(manifest, metrics);
    }
    try (Network network = VotingSite.network(HttpNetwork.knocking(), manifest, place)) {
      ClusterStatus asked = new StatusProbe(manifest, network).ask(Instant.now());
      BrowserCheck browsers = new BrowserCheck();
      browsers.tryAll(asked, Instant.now());
      ClusterStatus found = browsers.addTo(asked);
      ClusterStatus status = allUp ? found.needingAllUp() : found;
      LightCheck lights = lights(manifest);
      List<String> castNames = CastNames.faults(manifest, network);
      if (json) {
        ObjectNode fields = Json.MAPPER.valueToTree(status);
        fields.putPOJO("lights", lights).putPOJO("cast_names", castNames);
        System.out.println(Json.MAPPER.writeValueAsString(fields));
      } else {
        System.out.println(StatusTable.of(manifest.definition(), status));
        if (lights != null) {
          System.out.println("\n" + SafeText.spelled(lights.text()));
        }
        castNames.forEach(fault -> System.out.println(SafeText.spelled(fault)));
      }
      return !status.problems().isEmpty() ? 1 : status.outlook().needsAction() ? 3 : 0;
    }
  }

  /** Runs until the process is stopped. */
  private void serve(Manifest manifest, String address) throws IOException, InterruptedException {
    try (Network network = VotingSite.network(HttpNetwork.client(1), manifest, place);
        OperatorPort port = new OperatorPort(network, address);
        ElectionWatch watch =
            new ElectionWatch(manifest, network, InstantSource.system(), (_, _) -> {})) {
      port.observe(
          ListenOptions.open(address, TlsIdentity.generate(), 0),
          new Routes()
              .get(
                  Routes.METRICS,
                  _ -> Response.text(200, watch.latest().map(StatusMetrics::of).orElse("")).now()));
      System.out.println("Watching. The metrics are at http://" + address + Routes.METRICS);
      new CountDownLatch(1).await();
    }
  }
}
