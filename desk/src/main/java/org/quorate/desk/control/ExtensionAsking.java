package org.quorate.desk.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.base.RepeatedTask;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.closing.ExtensionRequest;
import org.quorate.operations.closing.LaterClose;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.roll.OfficeNote;
import org.quorate.registrar.OfficeSigner;
import org.quorate.setup.HostCalls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The officer's latest request for a later close. It is kept in a file, and carried to standing
 * services until the log shows it. Thread-safe.
 */
final class ExtensionAsking implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExtensionAsking.class);
  private static final Duration EVERY = Duration.ofSeconds(1);

  /** What each standing service last said to a request, in the authorities' order. */
  private record Heard(ExtensionCall about, List<HostCalls.Reply> replies) {}

  /**
   * A request that is not in effect yet.
   *
   * @param word its signed form, for an operator's command
   * @param replies none until standing services have answered, or if there are none
   */
  record Open(ExtensionCall call, String word, List<HostCalls.Reply> replies) {}

  private record Asked(ExtensionCall call, String word) {}

  final @Nullable HostCalls hosts;
  private final Path file;
  private final OfficeSigner office;
  private final Supplier<Optional<ClusterStatus>> status;
  private final InstantSource clock;
  private final RepeatedTask carrying;
  private volatile @Nullable Asked asked;
  private volatile @Nullable Heard heard;

  ExtensionAsking(
      Path file,
      OfficeSigner office,
      @Nullable HostCalls hosts,
      Supplier<Optional<ClusterStatus>> status,
      InstantSource clock)
      throws IOException {
    this.file = file;
    this.office = office;
    this.hosts = hosts;
    this.status = status;
    this.clock = clock;
    try {
      asked = signed(ExtensionCall.decode(SmallFile.read(file, ExtensionCall.MAX_BYTES)));
    } catch (IOException | IllegalArgumentException e) {
      if (Files.exists(file)) {
        LOG.warn("the last request for a later close cannot be read. Ask again: {}", e.toString());
      }
    }
    carrying =
        new RepeatedTask(
            "ask-for-extension",
            EVERY,
            this::carry,
            failure -> LOG.error("requests for a later close no longer go out", failure));
  }

  private Asked signed(ExtensionCall call) {
    byte[] note = office.signBriefly(OfficeNote.Use.EXTENSION_REQUEST, call.encode());
    return new Asked(call, ExtensionRequest.word(note));
  }

  /** Refuses a time that no authority would sign. */
  synchronized void ask(ExtensionCall call) throws IOException {
    Optional<ClusterStatus> now = status.get();
    Require.that(
        now.filter(one -> one.phase() == ClusterStatus.Phase.CLOSED).isEmpty(),
        "the election has closed, and cannot be reopened.");
    Definition definition = office.manifest().definition();
    LaterClose.requireLater(
        definition,
        now.map(ClusterStatus::deadline).orElse(definition.closes()),
        call.closes(),
        clock.instant());
    PendingFile.replace(file, call.encode());
    asked = signed(call);
  }

  Optional<Open> open() {
    Asked last = asked;
    ClusterStatus now = status.get().orElse(null);
    if (last == null
        || now == null
        || now.phase() == ClusterStatus.Phase.CLOSED
        || !last.call.closes().isAfter(now.deadline())
        || !last.call.closes().isAfter(clock.instant())) {
      return Optional.empty();
    }
    Heard said = heard;
    boolean isCurrent = said != null && said.about.equals(last.call);
    return Optional.of(
        new Open(last.call, last.word, said != null && isCurrent ? said.replies : List.of()));
  }

  private void carry() throws IOException {
    Open request = open().orElse(null);
    if (hosts != null && request != null) {
      heard = new Heard(request.call, hosts.extend(request.call));
    }
  }

  @Override
  public void close() {
    carrying.close();
  }
}
