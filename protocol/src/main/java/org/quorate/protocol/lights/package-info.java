/** Servers' signed reports of their load, the file that gathers them, and a member's view of it. */
package org.quorate.protocol.lights;
