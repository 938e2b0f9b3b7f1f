package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.quorate.base.Json;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.net.TlsIdentity;
import org.quorate.tlog.Merkle;

/**
 * The small folder that is copied to every machine: plan.json, a start script for each host, and
 * the TLS key by which the drill's own processes know each other.
 */
public record PlanFolder(Plan plan, TlsIdentity key) {
  private static final String PLAN = "plan.json";
  private static final String KEY = "drill.key";
  private static final int NAME_DIGITS = 8;

  public static PlanFolder read(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(PLAN))) {
      throw new IOException(folder + " holds no plan; make one with `quorate drill plan`");
    }
    return new PlanFolder(DrillJson.read(folder.resolve(PLAN), Plan.class), readKey(folder));
  }

  /** Writes a plan for a new run. It keeps the folder's key, if there is one. */
  public static Plan write(
      Path folder, Workload workload, List<Host> hosts, boolean warmUp, boolean boardOnly)
      throws IOException {
    if (workload.deadline() != null) {
      throw new IllegalArgumentException("a workload with a deadline runs on one machine only");
    }
    if (workload.serverCores() > 0) {
      throw new IllegalArgumentException("a workload with server_cores runs on one machine only");
    }
    if (workload.workers() > 1) {
      throw new IllegalArgumentException(
          "on separate machines the list of hosts gives the workers, so leave out \"workers\"");
    }
    Files.createDirectories(folder.resolve("start"));
    if (!Files.exists(folder.resolve(KEY))) {
      var ownerOnly = PosixFilePermissions.fromString("rw-------");
      Files.createFile(folder.resolve(KEY), PosixFilePermissions.asFileAttribute(ownerOnly));
      Files.write(folder.resolve(KEY), TlsIdentity.generate().encode());
    }
    byte[] setUp =
        Json.MAPPER.writeValueAsBytes(
            List.of(
                readKey(folder).pin().bytes(),
                workload.members(),
                workload.amendShare(),
                workload.layout().rules(),
                hosts.stream().flatMap(host -> host.nodes().stream()).toList()));
    Plan plan =
        new Plan(
            Plan.VERSION,
            "run-" + UUID.randomUUID().toString().substring(0, NAME_DIGITS),
            "election-" + Merkle.leaf(setUp).hex().substring(0, NAME_DIGITS),
            withNamedLeaders(workload),
            hosts,
            warmUp,
            boardOnly);
    Files.writeString(folder.resolve(PLAN), DrillJson.pretty(plan));
    for (var machine : hosts.stream().collect(Collectors.groupingBy(Host::machine)).entrySet()) {
      Files.writeString(
          folder.resolve("start").resolve(machine.getKey() + ".sh"), script(machine.getValue()));
    }
    return plan;
  }

  PlanFolder rehearsal() {
    return new PlanFolder(plan.rehearsal(), key);
  }

  private static TlsIdentity readKey(Path folder) throws IOException {
    return TlsIdentity.decode(Files.readAllBytes(folder.resolve(KEY)));
  }

  /**
   * The lead passes to the next replica with every round, many times a second, so hosts could not
   * agree on who has it at one instant. Each such fault gets a replica of its own beforehand.
   */
  private static Workload withNamedLeaders(Workload workload) {
    List<Fault> faults = new ArrayList<>();
    int named = 0;
    for (Fault fault : workload.faults()) {
      Target target =
          fault.target().equals(Target.LEADER)
              ? Target.replica(named++ % workload.replicas() + 1)
              : fault.target();
      faults.add(fault.happened(target, fault.atS(), fault.forS()));
    }
    return workload.withFaults(faults, workload.closeAtS());
  }

  /** Host names hold only letters, digits and the marks . - : +, so they need no quoting. */
  private static String script(List<Host> ofOneMachine) {
    StringBuilder parts = new StringBuilder();
    String part =
        "%s\"$quorate\" drill %s \"$plan\" --name %s --data \"$data%s\"%s &%nstarted=\"$started $!\"%n";
    for (Host host : ofOneMachine) {
      if (!host.nodes().isEmpty()) {
        parts.append(
            part.formatted(
                "JAVA_OPTS=\"-Xmx512m -XX:+UseSerialGC ${JAVA_OPTS:-}\" ",
                "host",
                host.name(),
                "",
                ""));
      }
      if (host.runsLoadCommand()) {
        String sharing =
            ofOneMachine.size() == 1 ? "" : "QUORATE_NODES=" + ofOneMachine.size() + " ";
        String own = host.name().equals(host.machine()) ? "" : "/load-" + host.loadShare();
        parts.append(part.formatted(sharing, "load", host.name(), own, " \"$@\""));
      }
    }
    return """
        #!/bin/sh
        # Runs this host's part of the drill until it is stopped.
        # Usage: sh THIS_FILE PATH_TO_QUORATE DATA_FOLDER [--start-at TIME]
        set -eu
        quorate=$1 data=$2 plan=$(dirname "$0")/.. started=
        shift 2
        # The id of a part that has ended may be another process's by now.
        trap 'for p in $started; do ! grep -qsx "PPid:.$$" /proc/$p/status || kill $p; done' INT TERM
        """
        + parts
        + "wait\n";
  }
}
