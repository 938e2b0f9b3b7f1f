package org.quorate.net;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;

/**
 * An HTTP/2 client that writes frames by hand over the JDK's TLS, and so shares no code with ours.
 */
final class RawHttp2 implements AutoCloseable {
  static final int HEADERS = 1;
  static final int RESET = 3;
  static final int PING = 6;
  static final int GOAWAY = 7;
  static final int UNKNOWN = 0xee;

  /** POST, https, / and an authority, from HPACK's static table. */
  static final byte[] POST = {(byte) 0x83, (byte) 0x87, (byte) 0x84, 0x01, 1, 'a'};

  private final SSLSocket socket;
  private final DataOutputStream out;
  private final DataInputStream in;

  RawHttp2(Endpoint to) throws IOException, GeneralSecurityException {
    this(to, plain(to));
  }

  /** Over a socket that is connected already. */
  RawHttp2(Endpoint to, Socket plain) throws IOException, GeneralSecurityException {
    socket = secure(to, plain, "h2");
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    in = new DataInputStream(socket.getInputStream());
    out.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    write(4, 0, 0, new byte[0]);
    out.flush();
    readUntil(4);
    write(4, 1, 0, new byte[0]);
  }

  /** Asks by no server name, as a browser does for an IP address. */
  static SSLSocket connect(Endpoint to, String... protocols)
      throws IOException, GeneralSecurityException {
    return secure(to, plain(to), protocols);
  }

  private static Socket plain(Endpoint to) throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), Addresses.parse(to.address()).port());
  }

  private static SSLSocket secure(Endpoint to, Socket plain, String... protocols)
      throws IOException, GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {Tls.trusting(to.pin()::equals)}, null);
    SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(plain, "127.0.0.1", plain.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(protocols);
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  void write(int type, int flags, int stream, byte[] payload) throws IOException {
    out.writeInt(payload.length << 8 | type);
    out.writeByte(flags);
    out.writeInt(stream);
    out.write(payload);
  }

  /** Sends whole frames and then a part of one, with no regard for where TLS records end. */
  void stopInsideAFrame(int frames, int length) throws IOException {
    ByteBuffer all = ByteBuffer.allocate((frames + 1) * (9 + length) + 17);
    for (int i = 0; i <= frames; i++) {
      if (i == frames) {
        all.putInt(8 << 8 | PING).put(new byte[5 + 8]);
      }
      all.putInt(length << 8 | UNKNOWN).put(new byte[5 + length]);
    }
    out.write(all.array(), 0, all.capacity() - 1);
  }

  void flush() throws IOException {
    out.flush();
  }

  void post(int stream, boolean whole) throws IOException {
    write(HEADERS, whole ? 5 : 4, stream, POST);
  }

  /** False if the connection ends first. */
  boolean readUntil(int type) {
    try {
      out.flush();
      while (true) {
        int head = in.readInt();
        in.skipNBytes(5L + (head >>> 8));
        if ((head & 0xff) == type) {
          return true;
        }
      }
    } catch (IOException e) {
      return false;
    }
  }

  /** Begins that many requests and waits for the connection's end. True if the end was polite. */
  boolean leaveUnfinished(int requests) {
    try (socket) {
      for (int i = 0; i < requests; i++) {
        post(2 * i + 1, false);
      }
      return readUntil(GOAWAY);
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
