/**
 * The rules by which a port admits callers: one line, and the seats that it waits for. They have no
 * clock, thread or socket, so a simulated crowd can run them. Times are in milliseconds.
 */
package org.quorate.net.admission;
