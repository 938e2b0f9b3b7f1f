package org.quorate.registrar.issue;

import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.quorate.election.BrowserAddress;
import org.quorate.protocol.definition.Wording;

/** Makes members' links to the voting page. For one thread. */
public final class Links {
  private static final Set<String> LOOPBACK = Set.of("localhost", "127.0.0.1", "[::1]");

  private final String site;
  private final List<Wording> wordings;
  private final Map<String, String> starts = new HashMap<>();

  /** Throws IllegalArgumentException unless a code would be safe at that address. */
  public Links(URI site, List<Wording> wordings) {
    requireSafe(site);
    this.site = site.toASCIIString();
    this.wordings = wordings;
  }

  /** The link names her language, if the election has several and one of them is hers. */
  public String to(String code, String language) {
    return starts.computeIfAbsent(language, this::start) + code;
  }

  private String start(String language) {
    return (wordings.size() == 1 ? Optional.<Wording>empty() : Wording.find(wordings, language))
        .map(found -> site + (site.contains("?") ? "&" : "?") + "lang=" + found.language() + "#")
        .orElse(site + "#");
  }

  public static void requireSafe(URI site) {
    boolean secure =
        site.getHost() != null
            && ("https".equals(site.getScheme())
                || ("http".equals(site.getScheme()) && LOOPBACK.contains(site.getHost())));
    if (!secure || site.getRawFragment() != null) {
      throw new IllegalArgumentException(
          "the voting page's address must start with https:// and hold no #, as in"
              + " https://vote.example.org/");
    }
    Optional<String> fault =
        LOOPBACK.contains(site.getHost())
            ? Optional.empty()
            : BrowserAddress.fault(site.getHost(), site.getPort());
    if (fault.isPresent()) {
      throw new IllegalArgumentException("the voting page's address will not do: " + fault.get());
    }
  }
}
