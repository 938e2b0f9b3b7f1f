// The times that a member and her sealer must agree on, in milliseconds. Java's CastingLimits
// explains each, and test/traces.test.ts holds them equal.
export const TICK = 50;
export const FIRST_BEAT = 100;
export const LONGEST_BEAT_GAP = 2_000;
export const LEAST_PATIENCE = 300;
export const PATIENT_ROUND_TRIPS = 4;
export const MOST_PATIENCE = 3_000;
export const READERS_PATIENCE = 2_000;
export const TICKET_URGENT = 30_000;
export const LONGEST_ROUND_TRIP = 1_000;
export const GIVE_UP = 8_000;
export const FIRST_CONNECTION_GAP = 2_000;
export const LONGEST_CONNECTION_GAP = 12_000;
export const SEARCH_GAP = 1_000;
export const SLOWEST_UPLINK = 5;
export const UPLOAD_SLACK = 2_000;
export const SHORTEST_ABSENCE = 4_000;
export const LONGEST_ABSENCE = 29_000;
export const QUOTE_SLACK = 9_000;
export const HURRY_FOR = 300;
export const STEP_SLACK = 1_000;
export const PROBE_STALLED = 2_000;
export const PROBE_MOVING = 10_000;
export const HOURS_GAP = 10_000;
export const CROWDED_HOURS_GAP = 120_000;
export const PROOF_DUE = 450;
export const PROOF_LIFE = 30_000;
export const BEAT_SLACK = 50;

/** The gap before a request's next beat, when it has had so many. */
export const beatGap = (beats: number) => Math.min(LONGEST_BEAT_GAP, FIRST_BEAT * 2 ** beats);
