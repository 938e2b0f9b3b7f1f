/** What the registrar and the officer write to the log: amendments, and the order to close. */
package org.quorate.client.orders;
