/** What a server tells a member as she arrives and waits, and the times that both rely on. */
package org.quorate.protocol.line;
