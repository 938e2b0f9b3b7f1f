package org.quorate.lab.drill.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.concurrent.Semaphore;
import org.quorate.base.Fatal;
import org.quorate.base.Json;
import org.quorate.group.Group;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.time.Pauses;
import org.slf4j.LoggerFactory;

/**
 * The main class of a drill's nodes. It takes its {@link Conduct} from standard input, and exits
 * when that ends, so it cannot outlive the drill.
 *
 * <p>Its one argument is the {@link NodeSpec} as JSON.
 */
public final class DrillNode {
  private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final Semaphore changes = new Semaphore(0);
  private volatile Conduct conduct = nextConduct();

  private DrillNode() {}

  public static void main(String[] args) {
    Fatal.stopIfAThreadDies();
    Group.warmUpInBackground();
    Pauses.noteIfAsked();
    try {
      new DrillNode().run(Json.read(args[0].getBytes(UTF_8), NodeSpec.class));
    } catch (Exception e) {
      LoggerFactory.getLogger(DrillNode.class).error("the node could not start", e);
      Runtime.getRuntime().halt(1);
    }
  }

  /** Serves one election after another. */
  private void run(NodeSpec spec) throws Exception {
    Thread.ofPlatform().name("conduct").start(this::listen);
    while (true) {
      Conduct first = conduct;
      RunningNode node = new RunningNode(spec, first, () -> conduct);
      while (conduct.election().equals(first.election())) {
        changes.acquire();
      }
      node.stop();
    }
  }

  private void listen() {
    while (true) {
      conduct = nextConduct();
      changes.release();
    }
  }

  private Conduct nextConduct() {
    try {
      String line = input.readLine();
      if (line != null) {
        return Json.read(line.getBytes(UTF_8), Conduct.class);
      }
    } catch (IOException e) {
      // The drill has gone, just as if the input had ended.
    }
    Runtime.getRuntime().halt(0);
    throw new AssertionError();
  }
}
