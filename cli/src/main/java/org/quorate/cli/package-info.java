/** The quorate command. */
package org.quorate.cli;
