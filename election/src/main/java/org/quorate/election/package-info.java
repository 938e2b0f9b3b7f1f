/** An election's files: keys, definition, roll, tables and manifest. */
package org.quorate.election;
