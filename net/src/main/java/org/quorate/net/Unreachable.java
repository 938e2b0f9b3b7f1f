package org.quorate.net;

import io.netty.channel.ConnectTimeoutException;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request got no complete response. It has no stack trace, as outages produce thousands. */
public final class Unreachable extends IOException {
  /** How the operating system says that it has no file or no port left. */
  private static final Pattern SHORTAGE =
      Pattern.compile("Too many open files|assign requested address|Address already in use");

  private static final Pattern DROPPED =
      Pattern.compile("the connection was closed|Connection reset|Broken pipe");

  private static final Pattern IGNORED = Pattern.compile("(onnection|handshake) timed out");

  private static final Pattern SYSTEM_CALL = Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

  /** Epoll's way to give any errno but Linux's ECONNREFUSED. The words after it are translated. */
  private static final Pattern OTHER_ERRNO = Pattern.compile("failed with error\\(-(?!111\\))");

  private final boolean timedOut;
  private final boolean refused;

  public Unreachable(String message, boolean timedOut) {
    this(message, timedOut, false);
  }

  private Unreachable(String message, boolean timedOut, boolean refused) {
    super(message);
    this.timedOut = timedOut;
    this.refused = refused;
  }

  /** For a network that has no sockets. */
  public static Unreachable refusal(String message) {
    return new Unreachable(message, false, true);
  }

  static Unreachable of(Endpoint to, @Nullable Throwable failure) {
    Throwable root = failure == null ? new IOException("the request was not sent") : failure;
    while (root.getCause() != null) {
      root = root.getCause();
    }
    String why =
        root instanceof ClosedChannelException
            ? "the connection was closed"
            : Objects.requireNonNullElse(root.getMessage(), root.getClass().getSimpleName());
    boolean refused =
        root instanceof ConnectException
            && !(root instanceof ConnectTimeoutException)
            && !OTHER_ERRNO.matcher(why).find();
    return new Unreachable(to + ": " + SYSTEM_CALL.matcher(why).replaceFirst(""), false, refused);
  }

  /** True if this machine had no file or port for the connection, so the server is not to blame. */
  public boolean local() {
    return SHORTAGE.matcher(String.valueOf(getMessage())).find();
  }

  /** True if the machine was reached, and nothing listens at the port. */
  public boolean refused() {
    return refused;
  }

  /** True if something listens at the address, and closed the connection that it had accepted. */
  public boolean dropped() {
    return DROPPED.matcher(String.valueOf(getMessage())).find();
  }

  /** True if nothing answered the connection or the request: the server is overloaded, or gone. */
  public boolean ignored() {
    return timedOut || IGNORED.matcher(String.valueOf(getMessage())).find();
  }

  /** True if the server was silent; false if the connection was refused, lost or not trusted. */
  public boolean timedOut() {
    return timedOut;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
