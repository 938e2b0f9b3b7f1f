/** Puts a slow or a full disk under a drill's node, which reaches it by an ordinary path. */
package org.quorate.lab.drill.disk;
