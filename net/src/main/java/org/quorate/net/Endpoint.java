package org.quorate.net;

/** A server's {@code host:port}, and the TLS key that it must prove it holds. */
public record Endpoint(String address, Pin pin) {
  @Override
  public String toString() {
    return address;
  }
}
