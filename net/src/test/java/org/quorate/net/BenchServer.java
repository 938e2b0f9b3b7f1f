package org.quorate.net;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** A benchmark's server, in a process of its own with one thread for strangers. */
record BenchServer(Process process, Endpoint to) implements AutoCloseable {
  /** Runs that class with the argument {@code serve}, on which it must call {@link #serve}. */
  static BenchServer start(Class<?> main, String... launcher) throws IOException {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName(), "serve"));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String address = process.inputReader().readLine();
    return new BenchServer(
        process, new Endpoint(address, new Pin(process.inputReader().readLine())));
  }

  static void serve(Handler handler) {
    TlsIdentity identity = TlsIdentity.generate();
    Listener listener =
        HttpNetwork.node(identity, 1)
            .listen(ListenOptions.open("127.0.0.1:0", identity, 2000), handler);
    System.out.println("127.0.0.1:" + listener.port() + "\n" + identity.pin().hex());
  }

  @Override
  public void close() {
    process.destroy();
  }
}
