package org.quorate.client.casting;

/** How a member at home reaches the other authorities and the board. */
public enum Route {
  /** Through her sealer, on one connection. She goes direct only where that fails. */
  RELAY,
  /** On a connection of her own to each. */
  DIRECT
}
