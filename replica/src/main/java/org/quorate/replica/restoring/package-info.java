/** Starting a board anew from a copy of its log, or after a missed opening. */
package org.quorate.replica.restoring;
