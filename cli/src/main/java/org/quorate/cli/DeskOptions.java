package org.quorate.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.desk.DeskService;
import org.quorate.desk.Portal;
import org.quorate.net.PublicCertificate;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the life cycle that the desk's commands share. */
final class DeskOptions {
  static final class PortalOptions {
    @Option(
        names = "--portal",
        required = true,
        paramLabel = "URL",
        description = "Let members sign in at this OpenID Connect issuer, and go to their ballot.")
    private URI issuer;

    @Option(
        names = "--portal-client",
        required = true,
        paramLabel = "ID",
        description = "The desk's client id there.")
    private String id;

    @Option(
        names = "--portal-secret-file",
        required = true,
        paramLabel = "FILE",
        description = "A file that holds its client secret.")
    private Path secretFile;

    @Option(
        names = "--portal-claim",
        required = true,
        paramLabel = "NAME",
        description = "The ID token's claim that holds her member id, and that she cannot edit.")
    private String claim;

    @Option(
        names = "--portal-scope",
        paramLabel = "SCOPES",
        description = "Any scopes that this claim needs, besides openid.")
    private String scope = "";

    Portal.Client client() {
      return new Portal.Client(issuer, id, secretFile, claim, scope);
    }
  }

  /**
   * After Ctrl-C the process lives until this is closed, so the codes under way are mailed and
   * erased.
   */
  static final class Shutdown implements AutoCloseable {
    private final CompletableFuture<Boolean> asked = new CompletableFuture<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    void await(String news) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    asked.complete(true);
                    closed.completeOnTimeout(false, 30, TimeUnit.SECONDS).join();
                  }));
      System.out.println(news);
      asked.join();
    }

    @Override
    public void close() {
      closed.complete(true);
    }
  }

  @Mixin MailCommand.ServerOptions server;

  @Option(
      names = "--site",
      required = true,
      paramLabel = "URL",
      description = "The voting page's address.")
  URI site;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Where staff connect. Any but this machine's own needs --certificate. Default: 127.0.0.1:8100.")
  private String listen = "127.0.0.1:8100";

  // Lets staff work through a proxy that ends TLS. Off, since the desk takes forms only from an
  // address that it knows to be its own. Give it behind such a proxy. See journal/bugs/B2046.md.
  @Option(
      names = "--staff-url",
      paramLabel = "URL",
      description =
          "The address that staff open, if a proxy on this machine passes it to --listen.")
  private @Nullable URI staffUrl;

  @Option(names = "--certificate", paramLabel = "FILE", description = "The PEM chain for HTTPS.")
  private @Nullable Path chain;

  @Option(names = "--certificate-key", paramLabel = "FILE", description = "Its PEM key.")
  private @Nullable Path key;

  // Members replace a lost code without a clerk. Off, since it opens a port on the registrar's
  // machine to the public. Give it when calls would swamp the desk. See journal/help-desk.md.
  @Option(
      names = "--members-url",
      paramLabel = "URL",
      description = "Also serve \"Send my code again\", which members reach at this address.")
  private @Nullable URI membersUrl;

  @Option(
      names = "--members-listen",
      paramLabel = "HOST:PORT",
      description =
          "Where that page listens. Default: 127.0.0.1, at that address's port or else 8101.")
  private @Nullable String membersListen;

  // Members vote without finding their mail. Off, since whoever runs the portal can then take any
  // member's vote. Give it if it is trusted as the registrar is. See journal/help-desk.md.
  @ArgGroup(exclusive = false)
  private @Nullable PortalOptions portal;

  DeskService.Settings settings(Path sentLog) throws IOException {
    Require.that(portal == null || membersUrl != null, "--portal needs --members-url.");
    Require.that((chain == null) == (key == null), "--certificate goes with --certificate-key.");
    requireOrigin("--members-url", membersUrl);
    requireOrigin("--staff-url", staffUrl);
    return new DeskService.Settings(
        socket(listen),
        staffUrl,
        membersUrl == null
            ? null
            : new DeskService.ForMembers(
                socket(membersListen, membersUrl, 8101),
                membersUrl,
                portal == null
                    ? null
                    : new Portal(
                        portal.client(),
                        membersUrl,
                        text -> System.err.println("warning: " + text))),
        chain == null || key == null ? null : new PublicCertificate(chain, key),
        sentLog);
  }

  static void requireOrigin(String option, @Nullable URI address) {
    Require.that(
        address == null
            || address
                .toString()
                .matches("(https://[^/?#@]+|http://(localhost|127\\.0\\.0\\.1)(:\\d+)?)/?"),
        "give " + option + " as in https://help.example.org/, with no path.");
  }

  /** Where to listen for a public address, if that was not given. */
  static InetSocketAddress socket(@Nullable String given, URI address, int usualPort) {
    return socket(
        Objects.requireNonNullElse(
            given, "127.0.0.1:" + (address.getPort() < 0 ? usualPort : address.getPort())));
  }

  private static InetSocketAddress socket(String address) {
    Require.that(
        address.matches(".+:\\d{1,5}"), "give where to listen as HOST:PORT, as in 127.0.0.1:8100.");
    int colon = address.lastIndexOf(':');
    return new InetSocketAddress(
        address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
  }
}
