/** What people write to the log: amendments, later deadlines, and the order to close. */
package org.quorate.client.orders;
