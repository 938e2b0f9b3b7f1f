/** Definition, roll, masks, sealing, ballot and tally as pure functions. */
package org.quorate.protocol;
