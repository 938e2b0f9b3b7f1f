package org.quorate.client.casting;

/**
 * Where a client's voters are.
 *
 * @param home whether she has connections of her own, which are made when she needs them and may
 *     pass a proxy; otherwise she is in a booth
 * @param relay whether her sealer carries everything for her
 * @param roundTrip what she knows of her link beforehand, in nanoseconds
 */
record VoterSetting(boolean home, boolean relay, long roundTrip) {
  static final VoterSetting BOOTH = new VoterSetting(false, false, 0);
}
