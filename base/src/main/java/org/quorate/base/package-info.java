/** Durable files and checksummed logs. */
package org.quorate.base;
