package org.quorate.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoteLogTest {
  private static final class Group extends ThreadGroup implements VoteLog.Named {
    Group() {
      super("node");
    }

    @Override
    public String vote() {
      return "aa";
    }
  }

  @Test
  void aLineNamesTheVoteOfItsThreadOrOfItsTaskOnASharedThread() throws InterruptedException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    VoteLog log = new VoteLog(new PrintStream(out, true, UTF_8));
    Runnable say = () -> log.println("INFO A - b - c");
    say.run();
    Thread.ofPlatform().group(new Group()).start(say).join();
    Thread.ofPlatform().group(new Group()).name("net-1").start(say).join();
    Thread.ofPlatform()
        .group(new Group())
        .name("net-1")
        .start(() -> VoteLog.of("bb").run(say))
        .join();
    assertEquals(
        List.of(
            "INFO A - b - c",
            "INFO A - vote aa: b - c",
            "INFO A - b - c",
            "INFO A - vote bb: b - c"),
        out.toString(UTF_8).lines().toList());
  }
}
