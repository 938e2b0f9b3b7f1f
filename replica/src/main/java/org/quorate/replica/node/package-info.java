/** Puts a process of a replica together from its sequencer and workers, or restores its folder. */
package org.quorate.replica.node;
