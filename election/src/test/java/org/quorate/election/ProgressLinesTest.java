package org.quorate.election;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressLinesTest {
  private static List<String> linesOfWorkThatTakes(int seconds) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    AtomicLong nanos = new AtomicLong();
    try (Progress.Task task =
        new ProgressLines(new PrintStream(out, true, UTF_8), "Work", seconds, nanos::get)) {
      for (int second = 0; second < seconds; second++) {
        nanos.addAndGet(1_000_000_000);
        task.advance(1);
      }
    }
    return out.toString(UTF_8).lines().toList();
  }

  @Test
  void shortWorkIsSilent() {
    assertEquals(List.of(), linesOfWorkThatTakes(1));
  }

  @Test
  void longWorkSaysHowMuchIsLeft() {
    assertEquals(
        List.of("Work: 25%, about 6 s left", "Work: 62%, about 3 s left", "Work: done in 8 s"),
        linesOfWorkThatTakes(8));
  }
}
