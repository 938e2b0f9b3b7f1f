/** Orders certified batches into the log and certifies its heads. */
package org.quorate.replica.sequencer;
