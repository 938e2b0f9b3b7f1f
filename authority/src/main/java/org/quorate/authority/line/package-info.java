/**
 * A sealer's decisions: what it works on next, which posts are late, and which authorities it waits
 * for. These classes have no clock, thread, socket or cryptography, so a simulator runs them as
 * they are. Times are in milliseconds, and the caller makes one call at a time unless a class says
 * otherwise.
 */
package org.quorate.authority.line;
