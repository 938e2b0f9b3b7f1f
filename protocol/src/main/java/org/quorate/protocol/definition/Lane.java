package org.quorate.protocol.definition;

/**
 * One number that packs some answers of one paper, the first in the lowest digit.
 *
 * @param number its place among all the election's lanes, which names its generator
 * @param firstAnswer the place of its first answer among all the election's answers
 * @param answers how many of its digits are used
 */
public record Lane(int number, int paper, int firstAnswer, int answers) {}
