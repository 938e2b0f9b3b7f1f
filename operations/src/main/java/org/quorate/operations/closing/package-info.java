/** An operator's steps to close later. */
package org.quorate.operations.closing;
