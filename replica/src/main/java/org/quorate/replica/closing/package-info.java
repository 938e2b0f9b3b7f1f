/** The deadline in force at a worker, and the signatures that close or extend a vote. */
package org.quorate.replica.closing;
