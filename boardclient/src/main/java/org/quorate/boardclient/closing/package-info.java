/** Posting the close and later deadlines, and the authorities' consent to them. */
package org.quorate.boardclient.closing;
