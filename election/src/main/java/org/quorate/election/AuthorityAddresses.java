package org.quorate.election;

import java.util.List;

/** Where an authority listens, each as host:port. Parts with one address share a process. */
public record AuthorityAddresses(List<String> servers, String counter) {
  public AuthorityAddresses {
    servers = List.copyOf(servers);
  }

  /** An authority that runs as one process. */
  public static AuthorityAddresses single(String address) {
    return new AuthorityAddresses(List.of(address), address);
  }
}
