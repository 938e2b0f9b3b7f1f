/** Durable files, checksummed logs, batching and limits. */
package org.quorate.base;
