package org.quorate.group;

/** A multiple of a point that has no table. */
record Term(Digits scalar, Point point) {}
