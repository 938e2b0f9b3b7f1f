package org.quorate.authority.issuing;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.quorate.net.Response;

/**
 * How a sealer passes a member's post and look-up to the board, so that she needs no second
 * connection.
 *
 * @param poster tries until it has a receipt or a refusal, or is cancelled
 * @param finder gives one replica's unchecked word on a member, soon
 * @param isReached whether any replica answers this server
 */
public record BoardRelay(
    BiFunction<Integer, byte[], CompletableFuture<Response>> poster,
    IntFunction<CompletableFuture<Response>> finder,
    BooleanSupplier isReached) {}
