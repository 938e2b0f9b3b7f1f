/**
 * What a node's operator does: see the status, post a notice, sign a later close, check a backup.
 */
package org.quorate.operations;
