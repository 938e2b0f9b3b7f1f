/** A server's light: whom it calls, and signing and serving what it tells members of its load. */
package org.quorate.authority.lights;
