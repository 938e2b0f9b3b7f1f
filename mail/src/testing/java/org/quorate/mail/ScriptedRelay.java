package org.quorate.mail;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/**
 * An SMTP server whose answers a test decides. It resets the connection after a 421 or a "bye". The
 * desk's notices of a new code have their own answer and list, so that a test can fail either
 * message.
 */
public final class ScriptedRelay implements AutoCloseable {
  private static final String NOTICE = "A new voting code has been asked for";

  public final List<String> notices = new CopyOnWriteArrayList<>();
  public volatile UnaryOperator<String> onNotice = _ -> "250 ok";
  public final List<String> taken = new CopyOnWriteArrayList<>();
  public final BlockingQueue<String> texts = new LinkedBlockingQueue<>();
  final AtomicInteger recipients = new AtomicInteger();
  volatile int maxConnections = Integer.MAX_VALUE;
  volatile UnaryOperator<String> onHello = usual -> usual;
  volatile UnaryOperator<String> onLogin = _ -> "235 ok";
  public volatile UnaryOperator<String> onRecipient = _ -> "250 ok";
  public volatile UnaryOperator<String> onDot = _ -> "250 ok";

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicInteger open = new AtomicInteger();

  public ScriptedRelay() throws IOException {
    Thread.startVirtualThread(this::listen);
  }

  public URI address() {
    return URI.create("smtp://127.0.0.1:" + listener.getLocalPort());
  }

  private void listen() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> serve(socket));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      say(socket, open.incrementAndGet() > maxConnections ? "421 4.7.0 too many" : "220 hello");
      String to = "";
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        switch (line.substring(0, 4)) {
          case "EHLO" -> say(socket, onHello.apply("250-hello\r\n250 AUTH PLAIN LOGIN XOAUTH2"));
          case "AUTH" -> say(socket, onLogin.apply(line));
          case "RCPT" -> {
            recipients.incrementAndGet();
            to = line.replaceAll(".*<|>.*", "");
            say(socket, onRecipient.apply(to));
          }
          case "DATA" -> {
            say(socket, "354 go on");
            StringBuilder text = new StringBuilder();
            String next = in.readLine();
            for (; next != null && !next.equals("."); next = in.readLine()) {
              text.append(next).append("\r\n");
            }
            if (next != null && text.indexOf(NOTICE) >= 0) {
              String answer = onNotice.apply(to);
              if (answer.startsWith("250")) {
                notices.add(to);
              }
              say(socket, answer);
            } else if (next != null) {
              String answer = onDot.apply(to);
              if (answer.startsWith("250")) {
                taken.add(to);
                texts.add(text.toString());
              }
              say(socket, answer);
            }
          }
          default -> say(socket, "250 ok");
        }
      }
    } catch (IOException | UncheckedIOException hungUp) {
      // Either side may end a connection.
    } finally {
      open.decrementAndGet();
    }
  }

  private static void say(Socket socket, String answer) throws IOException {
    socket.getOutputStream().write((answer + "\r\n").getBytes(ISO_8859_1));
    if (answer.startsWith("421") || answer.endsWith("bye")) {
      socket.setSoLinger(true, 0);
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
