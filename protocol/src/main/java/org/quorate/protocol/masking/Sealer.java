package org.quorate.protocol.masking;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.CastingRequest.Step;

/**
 * Steps 1, 3 and 4 on the sealer's side: it re-randomises a voter's shares and proof without
 * learning her answers. A malformed or misdirected request leaves its session as it was.
 *
 * <p>The caller keeps the sessions, and gets the masks that an open request orders.
 */
public abstract class Sealer {
  /** A new session, and the reply that tells the voter of it. */
  public record Opened(SealerSession session, OpenReply reply, HiddenSeeds hiddenSeeds) {
    /** The job to give this authority, which must reach no other. */
    public MaskJob job(int authority, @Nullable WrapKey key) {
      SessionName name = session.name();
      return new MaskJob(name.member(), name.sealer(), name.id(), key, hiddenSeeds.get(authority));
    }

    /** The session takes no request until this is called, even from one who knows its id. */
    @Override
    public OpenReply reply() {
      session.announce();
      return reply;
    }
  }

  /** A request, and the member's live session. */
  public record Call(SealerSession session, Authentic request) {}

  /** The headers of a prepared item, and its place in a queue. */
  protected static final int OBJECT_BYTES = 48;

  private final int authority;

  private final AuthoritySecrets secrets;
  private final Definition definition;
  private final Parameters parameters;
  private final PreparedSession.Maker maker;
  private final AtomicLong sessionUses = new AtomicLong();
  private volatile Stock<PreparedSession> stock;

  /**
   * Draws each session's k and then its seed from a generator, which must be secure for real use.
   */
  protected Sealer(
      Manifest manifest, int authority, AuthoritySecrets secrets, RandomGenerator random) {

    this.authority = authority;

    this.secrets = secrets.requireOf(manifest.definition(), authority);
    definition = manifest.definition();
    parameters = manifest.parameters();
    maker = new PreparedSession.Maker(manifest, random);
    stock = new Stock<>(parameters, maker::make);
  }

  /** Does most of the arithmetic for so many future sessions. */
  public void prepare(int count) {
    stock.prepare(count);
  }

  /** How many sessions are prepared and unused. */
  public int prepared() {
    return stock.size();
  }

  /** The most heap that one of them takes. */
  public static int preparedBytes(Parameters parameters) {
    return PreparedSession.packedBytes(parameters.allPapers()) + OBJECT_BYTES;
  }

  /** Does half of the arithmetic for so many future commits with escrow slots. */
  public abstract void prepareKits(int count);

  /** How many kits are prepared and unused. */
  public abstract int kits();

  /** The most heap that one of them takes. */
  public abstract int kitBytes();

  /** How many opens and later steps it has ever taken. */
  public long sessionUses() {
    return sessionUses.get();
  }

  /** Ends every session: open, prepared, or being prepared. The kits go with them. */
  public synchronized void forgetSessions() {
    stock.forget();
    stock = new Stock<>(parameters, maker::make);
  }

  /** Step 1. It prepares whatever sessions are not in stock. */
  public List<Result<Opened>> open(List<Authentic> requests) {
    Stock<PreparedSession> from = stock;
    return StagedBatch.of(requests)
        .each(this::opening)
        .together(
            all ->
                maker.take(
                    from, all.stream().map(open -> parameters.shape(open.member())).toList()),
            (request, prepared) -> opened(request, prepared, from))
        .results();
  }

  /** Step 3. The first well-formed commit consumes k, by revealing it or by dropping it. */
  public abstract List<Result<CommitReply>> commit(List<Call> calls);

  /**
   * Step 4. It ends the session, and releases nothing unless c opens and the bit equation holds.
   */
  public abstract List<Result<SealReply>> respond(List<Call> calls);

  /**
   * In place of step 4, if the election has the device check: ends the session with no seal, and
   * replies with the sealer's part of what opens its mark.
   */
  public final List<Result<byte[]>> test(List<Call> calls) {
    return StagedBatch.of(calls).each(this::tested).results();
  }

  private CastingRequest opening(Authentic request) {
    if (!definition.makesBallots()) {
      throw Refusal.INVALID.because(definition.whyNoBallots());
    }
    return request.expect(Step.OPEN, authority);
  }

  private byte[] tested(Call call) {
    if (body(call, Step.TEST).length > 0) {
      throw Refusal.MALFORMED.because("a test has no body");
    }
    Scalar part = call.session.awaited().markPart();
    if (part == null) {
      throw Refusal.INVALID.because("this election has no device check");
    }
    var _ = call.session.takeForResponse();
    return Format.TEST_REPLY.writer().raw(part.encode()).bytes();
  }

  private Opened opened(CastingRequest request, PreparedSession.Unpacked prepared, Stock<?> from) {
    sessionUses.incrementAndGet();
    SessionName name =
        new SessionName(request.member(), authority, prepared.reply().session().clone());
    return new Opened(
        new SealerSession(name, prepared.secrets(), from),
        prepared.reply(),
        prepared.secrets().hiddenSeeds());
  }

  /** Signs each statement as a seal. */
  protected final List<byte[]> seals(List<byte[]> statements) {
    return secrets.signAll(Label.SEAL, statements);
  }

  /** The body of a request, if it is for this step of the call's session. */
  protected final byte[] body(Call call, Step step) {
    CastingRequest request = call.request.expect(step, authority);
    call.session.requireOwn(request);
    sessionUses.incrementAndGet();
    return request.body();
  }
}
