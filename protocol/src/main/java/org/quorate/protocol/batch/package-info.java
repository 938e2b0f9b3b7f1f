/** Runs many items through the same arithmetic together, and gives each its own result. */
package org.quorate.protocol.batch;
