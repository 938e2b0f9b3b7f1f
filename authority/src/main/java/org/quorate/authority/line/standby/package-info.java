/** A sealer's rule for delivering in versions 1 and 2: it goes without a mask on t witnesses. */
package org.quorate.authority.line.standby;
