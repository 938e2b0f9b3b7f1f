/** A replica of the board. */
package org.quorate.board;
