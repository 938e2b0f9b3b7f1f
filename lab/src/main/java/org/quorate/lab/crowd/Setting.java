package org.quorate.lab.crowd;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What a run is given. It starts as the largest election that is planned for. Times are in ms. */
final class Setting {
  static final int NEVER = 1_000_000_000;

  /** Members arrive at a rate that goes evenly from one figure to the other. */
  record Phase(int length, double from, double to) {}

  record Event(int at, Consumer<Crowd> action) {}

  /** The members who pressed Cast in this time are reported on together. */
  record Window(String name, int from, int to) {}

  long seed = 1;

  /** For each authority. */
  int servers = 3;

  int cores = 4;

  /** Of the authorities' cores at the start, as a multiple of the table's. */
  double speed = 1;

  /** For each replica. */
  int workers = 1;

  /** Strangers' connections that a process takes, with 20,000 files. */
  int sockets = 19_000;

  /** One way. */
  int voterDelay = 1;

  /** Each member is up to this much further from all sites, and as much again from each one. */
  int voterSpread;

  int siteDelay = 1;

  /** How long her requests lie in her own device, on average, after she thinks them sent. */
  int deviceLag;

  int boardRate = 30_000;
  int boardLatency = 50;

  /** How much longer a post takes on average, as a share of that. */
  double boardSpread = 0.25;

  /** From her arrival to Cast, on average. The last of it is her review. */
  int reading = 25_000;

  int review = 5_000;

  /** Members who review for under a second. */
  double hastyShare;

  double reloadShare;
  double spareShare;
  int deadline = NEVER;
  int grace;

  /** When an outage ends. No order could have served a backlog before. */
  int servesFrom;

  /** The run ends when everyone has her answer, or this long after the last arrival. */
  int patience = 900_000;

  final Set<Variant> variants = EnumSet.noneOf(Variant.class);
  final List<Phase> phases = new ArrayList<>();
  final List<Event> events = new ArrayList<>();
  final List<Window> windows = new ArrayList<>();

  /** Ballots a second that no arrangement of these servers could pass, at the table's costs. */
  double capacity() {
    int authorities = Crowd.SIZES.authorities();
    return Math.min(
        boardRate, authorities * servers * cores * speed * 1e6 / Costs.ballot(authorities));
  }

  /** One core for each authority, with sockets in proportion. */
  Setting small() {
    servers = 1;
    cores = 1;
    sockets = 4_000;
    return this;
  }

  Setting arrive(int seconds, double perSecond) {
    phases.add(new Phase(seconds * 1_000, perSecond, perSecond));
    return this;
  }

  Setting at(int second, Consumer<Crowd> action) {
    events.add(new Event(second * 1_000, action));
    return this;
  }

  Setting window(String name, int fromSecond, int toSecond) {
    windows.add(new Window(name, fromSecond * 1_000, toSecond * 1_000));
    return this;
  }

  Setting with(Variant variant) {
    variants.add(variant);
    return this;
  }
}
