/** HTTP, TLS, bounded queues and what every node needs to run. */
package org.quorate.wire;
