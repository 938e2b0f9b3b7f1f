package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SpareCpuTest {
  private static int niceness() throws IOException {
    return field(16);
  }

  private static int policy() throws IOException {
    return field(38);
  }

  private static int field(int afterName) throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[afterName]);
  }

  @Test
  void onlyItsIdleThreadsGetTheIdlePolicy() throws Exception {
    int before = policy();
    try (var pool = Executors.newSingleThreadExecutor(SpareCpu.idleThreads(Thread::new))) {
      assertEquals(5, pool.submit(SpareCpuTest::policy).get());
    }
    assertEquals(before, policy());
  }

  @Test
  void onlyItsOwnThreadsGiveWay() throws Exception {
    int before = niceness();
    assumeTrue(before < 19, "no thread can be nicer than this one");
    try (var pool = Executors.newSingleThreadExecutor(SpareCpu.threads(Thread::new))) {
      assertEquals(Math.min(19, before + 10), pool.submit(SpareCpuTest::niceness).get());
    }
    assertEquals(before, niceness());
  }
}
