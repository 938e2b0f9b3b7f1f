package org.quorate.lab.drill.lights;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.quorate.base.Json;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Jvm;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.protocol.definition.Manifest;

/**
 * A drill's site, which keeps the lights in a folder for the load generators to read. It is a
 * process of its own, so that its CPU is counted apart.
 */
public final class LightSite implements AutoCloseable {
  /** It is sized as one of so many generators. */
  private static final int SHARE = 16;

  private final String name;
  private final Path log;

  /** None for the old front door, whose members read no lights. */
  private final Process process;

  public LightSite(String name, Cores cores, Path logs) throws IOException {
    this.name = name;
    log = Files.createDirectories(logs).resolve(name + ".log");
    process =
        new ProcessBuilder(
                cores.confine(
                    Jvm.forGenerators(SHARE, cores)
                        .pausesBeside(log)
                        .command(LightSiteMain.class, List.of())))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
  }

  /** Where the lights of the election in this set-up folder go. */
  public static Path folderOf(Path setUp) {
    return setUp.resolveSibling("lights");
  }

  /** Has it gather this election's lights in place of any other's, whose load has begun. */
  public void serve(Manifest manifest, Workload workload, Path folder) throws IOException {
    String absolute = Files.createDirectories(folder).toAbsolutePath().toString();
    send(
        Json.MAPPER.writeValueAsString(
            new LightSiteMain.Site(
                manifest.encode(), absolute, workload.roundTripMs(), workload.lightFaults())));
  }

  public void loadBegins(Instant start) throws IOException {
    send(start.toString());
  }

  public List<Sample> samples() {
    return List.of(Sample.of(Usage.LIGHTS, name, process.toHandle()));
  }

  private void send(String line) throws IOException {
    try {
      process.outputWriter(UTF_8).append(line).append('\n').flush();
    } catch (IOException e) {
      throw new IOException("the drill's site has stopped; see " + log, e);
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
