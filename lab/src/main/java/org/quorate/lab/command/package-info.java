/** The lab's commands, which join those of {@code quorate} when its jar is present. */
package org.quorate.lab.command;
