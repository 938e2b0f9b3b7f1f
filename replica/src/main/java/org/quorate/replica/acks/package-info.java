/** How workers ask for and give the acks that certify a batch. The simulator runs this code too. */
package org.quorate.replica.acks;
