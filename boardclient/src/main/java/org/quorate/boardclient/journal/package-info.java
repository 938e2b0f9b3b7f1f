/** Writing a registrar's journal to the authorities, and reading it back. */
package org.quorate.boardclient.journal;
