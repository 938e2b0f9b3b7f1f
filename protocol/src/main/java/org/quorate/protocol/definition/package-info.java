/**
 * What is fixed before voting: the definition, its questions, the manifest, and the numbers and
 * bases that follow from them.
 */
package org.quorate.protocol.definition;
