package org.quorate.group;

/** A multiple of a point that has no table. */
record ScaledPoint(Digits scalar, Point point) {}
