/** The members' web pages as static files, and a loopback server for demonstrations. */
package org.quorate.client.site;
