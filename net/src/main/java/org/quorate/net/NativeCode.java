package org.quorate.net;

import org.slf4j.LoggerFactory;

/** The native library that makes a node's handshakes cheap. */
public final class NativeCode {
  private NativeCode() {}

  /** A node works without it, so nobody would notice until the peak. */
  public static void warnIfMissing() {
    Throwable cause = Tls.whyNotNative();
    if (cause != null) {
      LoggerFactory.getLogger(NativeCode.class)
          .warn(
              "native TLS is missing, so each member's handshake costs more CPU: {}. If /tmp is"
                  + " mounted noexec, add -Dio.netty.native.workdir=FOLDER to JAVA_OPTS.",
              cause.toString());
    }
  }
}
