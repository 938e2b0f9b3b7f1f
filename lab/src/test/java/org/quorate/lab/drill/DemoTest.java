package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
  @Test
  void aDemoThatCannotStartLeavesNoTemporaryFolder(@TempDir Path temp) throws IOException {
    try (ServerSocket taken = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        PrintStream nowhere = new PrintStream(OutputStream.nullOutputStream())) {
      IOException failure =
          assertThrows(
              IOException.class,
              () -> Demo.serveUnder(temp, taken.getLocalPort(), nowhere, nowhere));
      assertTrue(failure.getMessage().contains("cannot serve the pages"), failure.getMessage());
    }
    assertEquals(List.of(), List.of(temp.toFile().list()));
  }
}
