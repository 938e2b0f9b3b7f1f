/** The registrar's work: the roll, the codes, her register, the help desk and amendments. */
package org.quorate.registrar;
