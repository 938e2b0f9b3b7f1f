package org.quorate.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.quorate.base.testing.Eventually;
import org.quorate.lab.fixture.PortBlock;

/**
 * A Postfix of its own in a folder, on loopback. It insists on TLS and a login, discards every
 * message, and asks no name server.
 */
final class Postfix {
  static final String USER = "vote";
  static final String PASSWORD = "pear-tree";
  private static final String POSTFIX = "/usr/sbin/postfix";
  private static final String SASLPASSWD = "/usr/sbin/saslpasswd2";

  private static String settings(Path dir) {
    return """
      compatibility_level = 3.6
      queue_directory = %1$s/queue
      data_directory = %1$s/data
      maillog_file = %1$s/log
      maillog_file_prefixes = %1$s
      myhostname = mail.test
      inet_interfaces = 127.0.0.1
      inet_protocols = ipv4
      mydestination =
      mynetworks =
      alias_maps =
      default_transport = discard
      relay_transport = discard
      local_transport = discard
      in_flow_delay = 0
      smtpd_peername_lookup = no
      smtpd_tls_chain_files = %1$s/key.pem %1$s/certificate.pem
      smtpd_tls_security_level = encrypt
      smtpd_sasl_auth_enable = yes
      smtpd_sasl_local_domain = mail.test
      cyrus_sasl_config_path = %1$s/etc/sasl
      smtpd_relay_restrictions = permit_sasl_authenticated, reject
      """
        .formatted(dir);
  }

  private static String services(int port, int tlsPort) {
    return """
      127.0.0.1:%d inet n - n - - smtpd
      127.0.0.1:%d inet n - n - - smtpd -o smtpd_tls_wrappermode=yes
      cleanup unix n - n - 0 cleanup
      qmgr unix n - n 300 1 qmgr
      tlsmgr unix - - n 1000? 1 tlsmgr
      rewrite unix - - n - - trivial-rewrite
      bounce unix - - n - 0 bounce
      defer unix - - n - 0 bounce
      trace unix - - n - 0 bounce
      proxymap unix - - n - - proxymap
      discard unix - - n - - discard
      anvil unix - - n - 1 anvil
      postlog unix-dgram n - n - 1 postlogd
      """
        .formatted(port, tlsPort);
  }

  /** It offers STARTTLS. */
  final int port;

  /** It starts with TLS, as port 465 does. */
  final int tlsPort;

  private final Path dir;
  private final PortBlock ports;

  /** The {@code rules} are further lines of main.cf. */
  Postfix(Path dir, String rules) throws Exception {
    assertTrue(
        Files.isExecutable(Path.of(POSTFIX)) && Files.isExecutable(Path.of(SASLPASSWD)),
        "this test needs Postfix and Cyrus SASL. On Debian: sudo apt-get install postfix sasl2-bin libsasl2-modules");
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can start a Postfix");
    this.dir = dir;
    ports = PortBlock.reserve();
    port = URI.create("smtp://" + ports.nextAddress()).getPort();
    tlsPort = port + 1;
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    for (String folder : List.of("etc/sasl", "queue", "data")) {
      Files.createDirectories(dir.resolve(folder));
    }
    Files.writeString(dir.resolve("etc/main.cf"), settings(dir) + rules);
    Files.writeString(dir.resolve("etc/master.cf"), services(port, tlsPort));
    Files.writeString(
        dir.resolve("etc/sasl/smtpd.conf"),
        "pwcheck_method: auxprop\nauxprop_plugin: sasldb\nmech_list: PLAIN LOGIN\nsasldb_path: %s/users\n"
            .formatted(dir));
    run(
        "",
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=mail.test -keyout key.pem -out certificate.pem");
    run(PASSWORD, SASLPASSWD + " -p -c -f " + dir + "/users -u mail.test " + USER);
    run("", "chown postfix data users");
    // It returns once the ports are open.
    run("", POSTFIX + " -c " + dir + "/etc start");
  }

  private void run(String input, String command) throws Exception {
    Path said = dir.resolve("said");
    Process child =
        new ProcessBuilder(command.split(" ", -1))
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(said.toFile())
            .start();
    try (OutputStream in = child.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    boolean worked = child.waitFor(1, TimeUnit.MINUTES) && child.exitValue() == 0;
    child.destroyForcibly();
    assertTrue(worked, command + " failed:\n" + Files.readString(said) + log());
  }

  String log() throws IOException {
    return Files.exists(dir.resolve("log")) ? Files.readString(dir.resolve("log")) : "";
  }

  /** Waits until so many lines of its log have these words. */
  void awaitLines(int count, String words) {
    Eventually.sees(
        count + " lines with " + words,
        this::log,
        log -> log.lines().filter(line -> line.contains(words)).count() == count);
  }

  void stop() throws Exception {
    try (ports) {
      run("", POSTFIX + " -c " + dir + "/etc stop");
    }
  }
}
