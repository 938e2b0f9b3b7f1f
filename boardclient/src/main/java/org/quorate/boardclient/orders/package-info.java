/** What people write to the log: amendments, later deadlines, and the close. */
package org.quorate.boardclient.orders;
