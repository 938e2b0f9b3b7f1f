/** The transport: HTTP over TLS with pinned keys, and its limits. */
package org.quorate.net;
